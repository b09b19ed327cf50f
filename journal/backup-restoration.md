# What a backup may bring back

## Problem

A backup is hours older than the failure. Meanwhile users have deleted files, and an empty file that returns can tell a workflow that a task
has finished. A number can also have a new inode, after a reset of the inode table.

## The same inode

A lost inode has no btime to compare. These show that it is the backup's:

- Its objects are older than the backup, so the number was already in use.
- The backup has its creation at an offset that this job has lost, so no repair lies between.
- It has the backup's name in the same directory, and no other repair lies between. After one, a repeated workflow can produce the same number and name.
  Job numbers show that, unless the state pool has been deleted since the backup.

## Deleted or lost

The first plan was to recreate every empty entry of a lost dirfrag. But an MDS writes an object for each inode before it trims the journal, so
the repair already finds those, and an absent object is evidence of a purge. What really has no trace is what only a journal had.

| Test that an absent entry is lost | Result |
|---|---|
| Its creation is in a lost range of the journal | Not enough. Without a header, the range includes trimmed entries. And a dirfrag is stored with all its changes when any segment expires |
| And its dirfrag's fnode is older than the entry | Chosen for an intact dirfrag. Work after the repair can only make this fail |
| And the directory counts more entries than it has, or is older than the entry | Chosen for a lost dirfrag |
| The directory counts it, and has the backup's mtime | Chosen for a directory, whose object may be among the lost dirfrags. For a file, only if no journal is lost |

An inode with any audit record existed in the repaired tree, so a user has deleted it since.

A hard link has no object, and only the file's link count shows it. If that includes fewer names than are lost, nothing says which, and none returns.

## Names without a rename

A rename out of lost+found would replace what a user has just created, and fails with EXDEV into a quota. So the file is linked, which fails
on an existing name, and then unlinked. A new inode is created as root's with no access for others, since it inherits its parent's default ACL.

All names are logged before the first one changes, because each change raises an fnode's version or a link count, which are the evidence
for the others. A logged name is never made twice, so one that a user removes stays removed.

## What is only listed

If a `chmod 700` of a surviving directory was in the lost journal, the repair has the older mode, and the job reports nothing at that path. The
backup shows it, as `update-lost`. No name returns below such a directory, since it would be exposed.

## What failed

- A directory without an fnode gets the subtree's newest time, rounded up to a second. Taken for a change since the backup, it kept unchanged directories from their mtime.
- The children of a recreated empty directory were at first neither restored nor listed.

## The mtime of a file whose backtrace came after the backup

On the site of 184,000 entries, 447 unchanged names kept a later mtime. The backup had seen their creation in a journal, and the MDS then wrote their backtraces,
which sets the mtime of object 0.

| Option | Result |
|---|---|
| Restore it if the size is equal | An overwrite in place would be hidden from incremental backups |
| And the last writer is an MDS | The overwrite may precede the backtrace |
| And the backtrace has the version that the backup recorded | Chosen: a client's write raises it, when it gets its range or reports the mtime. 0 names differ |

A first comparison showed 4,580 more differences. There the reference was wrong: replay gives a file with a writable range the time of its backtrace.

## Time

A backup from when the whole site was in the journals took 77 s to apply, 71 s of it in asking the MDS about every journaled inode. Only those whose
entries are lost can have lost a name or an update, and the command now takes 4.8 s. Of that, 2.4 s inspect the 7,737 lost inodes, 1.3 s read the backup and plan the names, and 1 s makes the 766 changes.
These are single runs at a load average of 100 on 32 cores.
