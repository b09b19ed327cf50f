# Who gets the data of two files with one inode number

[Another entry](reused-inode-numbers.md) has the detection and the renumbering. Testers and reviewers, who were models, found the cases.

## Both dentries survive

One flipped bit gave Bob's dentry the number of Alice's file, and Bob then read her data. Inodes were told apart only by the
seconds of their btimes, and the choice between them ignored the backtrace.

The evidence now has the whole btime and the uid, at about 5 bytes for each file. The file that the backtrace names keeps the
objects if they hold no more than its data. Otherwise the larger does, so that no byte becomes unreachable, but it becomes root's if a
later file of another user has overwritten part of it. Two files with exactly the same btime are still taken for one.

## One dentry survives

The evidence is a dentry in `/bob`, a backtrace that names `/alice/file`, a lost dirfrag of `/alice`, and no record that links the inode
there. A backtrace has no btime or owner. A rename whose backtrace write was discarded leaves the same.

| Rule | Result |
|---|---|
| Make each such file root's | Takes millions of renamed files from their owners in the usual incident. It failed 8 of 12 seeds of `GeneratedRecoveryTest` |
| Only if the journals are complete | A journal counts as complete once its reset event is trimmed, so a file that was moved before a stock `journal reset` became root's |
| Unless the backtrace's version is below `backtrace_version`, and its object's mtime between the btime and the ctime | We had guessed that no MDS writes the former name after a rename. It does for a snapshot's inode, after a failover |
| Or a snapshot precedes the dentry | Any snapshot raises the `first` of all later dentries, and a creation sets `backtrace_version` too. So an unrelated snapshot or a `chmod` gave the data away |
| Only if the directory's age and mtime allow the rename too | Two histories still gave the data away. `scan_extents` sets the object's mtime, so two others made a moved file root's |
| The directory's `dirstat` counts more entries than other inodes claim | Fixed those four, and deleted every comparison of times. A rename lowers the count, and a lost file does not. But a lost hard link has no claim either, so it made a moved file root's |
| And its `rstat` does not count exactly the claimed files | Chosen. A hard link is in `dirstat`, and not in `rstat` |

A claimed subdirectory counts with the recursive statistics of its own fnodes. If those are lost too, or had not reached the directory yet, the sums
differ, and a hard link still makes a moved file root's. The detail then has its former uid, gid and mode. Requiring a surplus in `rstat` instead of a
difference would give the data away whenever the statistics lag.

## Undecidable: a journal is lost too

The counts may then be stale, and these histories leave the same evidence:

1. Bob's dentry has the number of Alice's file.
2. Root or Alice has moved Bob's file between `/alice` and `/bob`, and the lost journal had the rename.

Versions do not tell them apart: a discarded rename that a `chmod` follows gives any order. The second history is the usual incident. The first needs
an independent fault, after which the stored dentry gives Bob that data without any recovery. So the file keeps its owner, group and mode, with
`inode-reused`. The recovery could still widen that access in two ways, and a reviewer showed both on real Ceph.

**The file grew to the end of Alice's data.** Now it becomes root's if its size or layout would cover more bytes. The first fix omitted
this and the finding if the group may write to `/alice`, since Bob may then have moved the file. But nothing shows whether he is in that group, and a member
may not read her file either. That exception is deleted. It affects only a file that has moved into a lost dirfrag and has also outgrown its dentry.

**The file moved to `/alice` with Bob's mode,** where a third user read it, if the backtrace had the higher version.

| Option | Result |
|---|---|
| Keep the file in `/bob` | Reverts real renames |
| Clear the group and other bits of each moved file with the finding | Takes files from their groups although no further user can reach them |
| Only if a directory above the dentry excludes users whom no directory above the target excludes | **Chosen.** It also hides a file that its owner has moved from a private directory into a project's, until a `chmod` to the mode in the detail |
| And only if the target is writable for its owner alone | Tried first, since Bob cannot have made that move. It left the exposure in every shared directory |

The target's owner is no further user: she has received the file, or has written the lost one. A source directory with lost attributes counts as private. We first
rejected that, because it cleared the mode of an ordinary file in seed 5 of `GeneratedRecoveryTest`. But a test on real Ceph then exposed a private file, and the
two histories differ only in the lost mode. The generated namespaces' checker now accepts the cleared bits for a file that leaves such a directory.
ACLs of directories and the paths of cephx keys are not compared.

The simulations failed on the first version too, in 3 seeds: their model demanded the mode of every moved file. It now also accepts that mode without
group and other bits, for a regular file that only its backtrace moves out of a directory that may exclude a user, and until its next `chmod`.

## The exceptions were exposures

The rule first skipped a file of root or of the owner of `/alice`, a directory with lost attributes, and a dirfrag that lacked only her key. It also skipped the root.
A reviewer predicted, and three tests on real Ceph showed, that a file with mode 0644 then grew into Alice's data, readable by anyone and with no finding.

| Option | Result |
|---|---|
| Treat them all as Bob's file | Not tried. Most renames are between directories of the file's owner, so nearly each would get a finding, and each that has grown would become root's |
| Restrict them only where access would widen, and report only then | **Chosen.** A file of root or of the directory's owner keeps its owner, and loses its group and other bits if it grows |

**Cost.** After a journal loss, a file that was renamed into or out of its owner's lost dirfrag needs a `chmod` if it has also grown, or has left a private directory.

**Limit.** In these cases no count is compared. A file that neither grows nor moves keeps the access of its stored dentry, with no finding.

The finding's text first stated the shared number as a fact, also for the demo's renamed file. It now names both causes.

**Tests.** `test_shared_inode_number*.py`, `test_owner_after_*.py`, `SharedNumberTest`, `ForeignBacktraceTest` and `MovedFileAccessTest`.
