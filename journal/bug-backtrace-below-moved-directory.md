# A moved and lost directory counts as purged (open)

**Found by** a tester, a model, who tested [a fix](bug-backtrace-of-removed-snapshot.md). That fix introduced it.

**Steps.** After any snapshot, a file moves into a directory, which then moves too. That directory's dentry and dirfrag are lost, and the file's
former dirfrag is rolled back. The file stays at its outdated dentry, with only `backtrace-stale`.

**Cause.** `SupersededLinkFinder::is_superseded` finds the directory's former parent intact and newer, and concludes that it was purged.

**Two histories.** By reading, both leave a stored dentry in a rolled-back dirfrag, a newer backtrace below a directory without objects, that
directory's intact former parent, and a lost dirfrag that counted a subdirectory:

1. The steps above. The dentry is outdated.
2. The file was moved out of that directory after a snapshot, an MDS failed over, and the snapshot and the directory were removed. The rollback and the
   loss concern other entries. The dentry is right.

**Rejected without code.** Letting the backtrace win if the dentry's dirfrag is older than its inode's `dirstat`. The second history would then lose
its right path after one damaged dirfrag. The first would not get its right path either, since no record has the directory's new name.
Also requiring a lost dirfrag would narrow that, but `resolve_inodes` finds those in the same stage that needs the answer.

**Fix.** None. The earlier fix stays, because its bug moved files without any damage, whereas this one needs three damaged dirfrags.

**Test.** `test_backtrace_below_moved_directory.py`. Its `snapshot` case is expected to fail.
