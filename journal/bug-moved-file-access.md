# A doubtful location exposed a file that an ACL or a former mode had hidden

**Found by** a tester, a model, with `test_known_moved_file_access.py`. It had been listed as a limit.

**How it showed.** A backtrace moved a file out of a directory of mode 0750, whose ACL gave its group nothing, and that group then read it. A snapshot showed a file's later private data,
because its former directory was closed only after that snapshot.

**Cause.** The comparison of the two locations used the heads' modes. With an ACL, the group bits are only a mask.

**Fix.** A directory now has a list of states, each an ownership and an ACL. The source counts with its narrowest, and the target with its widest. A snapshot copy is compared over all `old_inodes`. A target with an ACL
protects only if a source has the same one.

**Rejected.** Taking each source with an ACL for private and each such target for public. A project with one inherited ACL would have lost the group bits of every rename in flight.

**Cost.** A flag marks the directories with an ACL or a differing `old_inode`. Their dentries are read when a comparison needs them, with a cache of 256; not measured.

**Still open.** A directory that only the path of a cephx key hides counts as public. The planner would need the keys' capabilities, which the operator's key cannot read. It has an expected failure.

**Test.** `test_moved_file_access.py`.
