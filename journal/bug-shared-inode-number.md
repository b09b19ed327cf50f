# Two dentries with one number gave one user's data to another (INPUT-11, L7)

**Found.** By a tester, a model. One flipped bit gave Bob's dentry the number of Alice's intact file, and Bob then read her
data. A reviewer, also a model, had noted that after a reset of the inode table the larger of two files keeps bytes that
another user wrote.

**Cause.** Inodes were told apart only by the seconds of their btimes, and the choice between them ignored the backtrace.

**Fix.** The evidence now has the whole btime and the uid. The file that the backtrace names keeps the objects if they hold
no more than its data. Otherwise the larger does, so that no byte becomes unreachable, but it belongs to root if a later file
of another user has overwritten part of it.

**Cost.** About 5 more bytes of evidence for each file. Two files with exactly the same btime are still taken for one. The
overwritten bytes are lost, and the smaller file still gets no data.

**Tests.** `SharedNumberTest`, and `test_damaged_inode_number_does_not_take_another_users_file`.

**Still open: only one dentry survives.** Its owner gets the other file's data. These histories leave the same evidence: a dentry in
`/bob`, a backtrace that names `/alice/file`, a lost dirfrag of `/alice`, and no journal entry for the inode.

1. Bob's dentry has the number of Alice's file.
2. Bob has renamed his own file from `/alice`, and a journal reset or loss has discarded the pending backtrace write.

Versions do not tell them apart. One inode seemed unable to have a backtrace for another name with a version between its
`backtrace_version` and its `version`, but a discarded rename that a `chmod` follows gives that too. Making each such file root's
was rejected: the second history is the usual incident, with millions of renames, and the first needs two independent faults.
`test_shared_inode_number.py` is expected to fail.
