# Changing attributes while users work

## Problem

In a trial on 184,000 entries, a `chown` loop over the audit log changed 41 inodes per second, which is 3 hours for 466,000.
It also runs as root on paths that users control, so a symlink in place of a lost file redirects it.

## Addressing

| Option | Why not |
|---|---|
| Rewrite the dentries in RADOS | It needs a second outage, and would put guesses into the plan |
| Paths with `lchown` | Only the last component is safe, and a rename still substitutes another file |
| Walk the path without following symlinks, and compare the inode | Safe, but a renamed file is never restored, and each change costs a request per component |

`ceph_ll_lookup_inode` has none of these faults, and the repair has written the backtraces that it needs.

## What counts as unchanged

The ctime and the change attribute also rise with a rename or a new entry, so they would exclude every directory in use.
The command compares the values that it would overwrite: owner, group, mode and ACLs. CephFS has no conditional setattr, so a
change between the last check and the request is lost. Only root, or the user whom a guess has named, can make one.

## Steps that are not atomic

Owner, group, mode and mtime are one request. Two changes need several:

- libcephfs sets the mode that an ACL implies before it stores the ACL. In between, the owning group has the mask's rights, and
  a kill makes that permanent. So the ACL is stored with an empty mask while the inode is root's, and the chmod then opens it. That order is from knowledge of
  the client, and no test stops a process between those two requests.
- A symlink must replace an empty file, and there is no unlink on the condition of an inode. A rename over the name could destroy what a
  user has just put there. So the name is moved to `.nsrebuild-<inode>` and checked there.

A pending record whose inode shows one of these steps is completed as it was logged, whatever source the next command has.
One that shows none is dropped, so an operator who interrupts a wrong listing does not get the rest of it.
But an owner's `chmod 700` can produce the prior state again, or the closed state before an ACL. So for an inode that is not root's,
the prior state counts only with the logged ctime, and the closed state is no step.

## The killed client's caps

A killed client keeps its caps until the session timeout of 60 s, and blocks users and its own repetition. The session has a
uuid, which the next command resets, as an NFS gateway does after a restart. That also ends a command that was only paused.
With different keys two commands can run at once, so each record is written on the condition that its key is absent.

## What failed

- `client_fs` cannot be set once librados has connected, so the client's options are set before.
- With a key that has no MDS capability, the mount fails on Ceph 16 and never returns on Ceph 18. The command exits after `--mount-timeout`, before any change.
- The calls by inode check permissions unless `fuse_default_permissions` is set, whatever `client_permissions` is. Creating a symlink as its owner got EACCES.

## Checks of the tests

Each of these defects, put in on purpose, failed a test: no log record before the change, no second check, no test of a file's age, and no search for a hard link's names.

The symlink test failed once in four runs: a second recovery moved an inode, by its number the replaced file, to lost+found, as it does with every deleted file that
is not yet purged, and the test had not waited for that purge. The tests that delete a file now wait for it.
