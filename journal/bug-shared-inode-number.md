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

**Only one dentry survives.** Its owner got the other file's data. The evidence is a dentry in `/bob`, a backtrace that names `/alice/file`,
a lost dirfrag of `/alice`, and no record that links the inode there. If the journals are complete, no rename explains that backtrace. The file
then becomes root's, with `inode-reused`, unless its owner may write to that directory: an earlier journal reset or a stale PG can also leave
such a backtrace. It costs one record for each file whose backtrace names another directory. `ForeignBacktraceTest` has the neighbouring
histories.

**Still open: a journal is lost too.** These histories leave the same evidence:

1. Bob's dentry has the number of Alice's file.
2. Root or Alice has renamed Bob's file from `/alice`, and the lost journal had the pending backtrace write.

Versions do not tell them apart. One inode seemed unable to have a backtrace for another name with a version between its
`backtrace_version` and its `version`, but a discarded rename that a `chmod` follows gives that too. Making each such file root's
was rejected: the second history is the usual incident, and the first needs another, independent fault. The dentry keeps its owner, and gets
`inode-reused`. If Bob may write to `/alice`, its attributes are lost, or only her key is, there is no such finding. The `lost-journal` case of
`test_shared_inode_number.py` is expected to fail.
