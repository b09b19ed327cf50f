# A directory that the mount had filled refused new files after reopening (MOUNT-13)

**Found.** By a tester, a model. A stock client got ENOSPC until somebody listed the directory.

**Cause.** An MDS checks `mds_bal_fragment_size_max` before anything makes it split, and the mount never split.

**Fix.** Reopening splits each modified dirfrag of more than 10,000 entries, or of more than half that limit: it copies
the entries, stores the fragtree, and removes the old dirfrag.

**Other attempts.** Splitting before the unlinked inodes had moved to the stray directories could not find a removed
directory. The first fix had a fixed threshold, and its test was changed to suit it; a reviewer, a model, showed that the
original case still failed.

**Cost.** Those dirfrags are rewritten. A limit that is set only in an MDS host's own file is not seen. The root and the
stray directories are not split.

**Tests.** `test_mount_fragment_limit.py`, `FragmentSplitTest`.
