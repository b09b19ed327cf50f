# Matching a listing with the lost inodes

## Problem

Many sites have a `find` or `getfacl -R` listing from some night before the incident. It has billions of lines, of which
about 500,000 concern a lost inode. It is older than the tree: a path may since hold another user's file.

## Joining

| Option | Why not |
|---|---|
| Look each line's path up in the MDS | Billions of requests, and users can redirect a path while the command runs |
| Sort the listing in the state pool | It writes the whole listing to answer a question about 0.02% of it |

The lost inodes are in memory, by number and by their path in the repaired tree, and the listing streams past them once.
Names and times are resolved only on matching lines, so a former user elsewhere in the listing stops nothing. Neither
rejected option was built.

## Whether the inode predates the listing

A lost inode has no birth time, but the repair sets its btime to the newest mtime of its objects, which is an upper bound.
That fails for the directories that matter most, since a home gains entries daily. An intact entry whose ctime precedes
the listing was already in the directory, because rename and link set the ctime, so one such entry suffices.

The listing's own time is the weak point. `cp` and a spreadsheet give it today's mtime, which makes every inode older.
Refusing a listing that is newer than the job would refuse the operator's own three-line file, so the command prints the
age before it asks, and has `--listing-time`.

The first version logged a line with `0:0 0600` as a restoration. A nightly listing from after the repair would then have
marked every locked inode as restored, and hidden it from the closing list and from `--infer`. Such a line now changes and logs nothing.

## Group bits that may be a mask

| Option for an octal mode | Result |
|---|---|
| Apply it | A project with `group::r-x` and one named writer has mode 0770, so the whole group could write |
| Drop the group bits wherever an ACL is nearby | A root-owned project with an ACL becomes 2700, closed to every member |
| Reduce it by the default ACL of the nearest intact ancestor or of a subdirectory | Chosen. On the test site it changes no mode, since `group::` equals the mask there |

That missed a lost directory with only files in it, the files below a lost directory that had the default ACL, and an ACL that a backup in the same command had.
Each gave the group the mask in `test_find_listing_gives_no_group_the_mask_of_an_acl_that_left_a_trace`. A file's ACL counts only if all its intact siblings have one too,
or one `setfacl` on one file would close its directory to the group.

Named entries can also deny, so they limit the bits for others as well.

## Parsing

libcsv splits the fields, and iconv decodes UTF-16. Boost.Tokenizer does not read doubled quotes. libcsv's trimming is off,
because `a ` and `a` are different files.

Two samples were rewritten in 95 ways that people and programs save tables. 53 gave the same result, and 38 were refused with
the cause, among them dates such as `04/03/2020` and inode numbers in exponent notation. Two had no data rows. One had a time zone, which was applied.
In one, a decomposed `é` matched no path, so the inode stayed `not-listed`: names are bytes. One refusal was then removed:
`755.0`, which is how a data frame saves the dry run's columns with their blank cells.

`find` and `getfacl -R` output of the site below was rewritten in 68 ways. 36 gave the same result, 29 were refused with the cause, and two had data removed.
In one, spaces after each `# file:` path matched no name, which again leaves the inodes `not-listed`.

## On the site

Real Ceph 16.2.15, 183,683 entries. The listings came from ceph-fuse, with the manual's commands. After 30 s of further work, two journals and 84 dirfrags were lost.
The reference is the replay of the undamaged crash, for the entries that were unchanged since the listing. 855 lost inodes were outside lost+found, and no account gained a file.

| Source | Time | What still differs |
|---|---|---|
| `find` | 3.1 s | No owner, mode, mtime or target. 40 files lack their ACL, which the listing lacks too |
| `getfacl -R` | 2.8 s | 27 symlinks, which it omits, and 4 empty directories, whose age nothing shows, stay closed and are listed. It has no mtimes |
| `--backup latest`, after another `backup --keep 1` | | Only the numbers of 27 recreated symlinks |

No listing returns the 204 hard link names. The first run left those 4 directories with mtime 0: a directory that never had an entry has no time in its fnode, and an unknown
btime was taken for a write after the listing. Test: `test_directory_that_never_had_an_entry_gets_the_listed_mtime`.
