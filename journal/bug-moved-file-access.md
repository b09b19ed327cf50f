# A doubtful location exposed a file that an ACL or a former mode had hidden

**Found by** a tester, a model, with `test_known_moved_file_access.py`. It had been listed as a limit.

**How it showed.** A backtrace moved a file out of a directory of mode 0750, whose ACL gave its group nothing, and that group then read it. A snapshot showed a file's later private data,
because its former directory was closed only after that snapshot.

**Cause.** The comparison of the two locations used the heads' modes. With an ACL, the group bits are only a mask.

**Fix.** A directory now has a list of states, each an ownership and an ACL. The source counts with its narrowest, and the target with its widest. A snapshot copy is compared over all `old_inodes`. A target with an ACL
protects only if a source has the same one.

**Rejected.** Taking each source with an ACL for private and each such target for public. A project with one inherited ACL would have lost the group bits of every rename in flight.

**Cost.** A flag marks the directories with an ACL or a differing `old_inode`. Their dentries are read when a comparison needs them, with a cache of 256; not measured.

**Still open,** with an expected failure. A directory that only the path of a cephx key hides counts as public. A file is stored in `/shared`, its backtrace names `/private`, and a snapshot has both directories:

1. It was moved, overwritten, and then in the snapshot. A key for `/shared` must not see it there.
2. It was overwritten, in the snapshot, and then moved. That key must see it, with the new data.

We ran both: with the journal lost, they leave the same dentry and no clone, and get the same result. Knowing the keys would not decide it, and the operator's key cannot read them.

**Attempt.** Clearing the group and other bits of every moved file's snapshot copy made the test pass. It was not adopted: that closes each such file for good in all earlier snapshots too, also on a site without
restricted keys, and it does not stop root on the key's host. Only omitting the entry would, which gives up the guarantee that no snapshot loses a stored dentry.

**Wrong guess.** We first listed this as a limit, with a test that asserted the exposure. A reviewer, a model, objected that a safer result exists.

**Test.** `test_moved_file_access.py`.
