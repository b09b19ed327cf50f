# A live directory vanished without a finding

**Found by** the feature workload, seed 991012, which a developer, a model, ran. 0.4.0 has it too.

**How it showed.** An empty directory was renamed into a rank whose journal was then lost. The recovered tree lacked it, and no finding had its number.

**Cause.** Its only record was in the journal of its former rank, and its former parent's dirfrag was stored later without it. The planner took that for a deletion, which needs no finding.

**Undecidable.** A `rmdir` in the lost journal leaves the same records as the rename. So does the `unlink` of a symlink or an empty file. A file with a stored backtrace differs: its objects are gone only after a purge. The first fix excepted every file with a size, and so missed
sparse and inline ones, as a tester, a model, showed with `test_departed_sparse_file.py`.

**Fix.** After a journal loss, such an inode gets `link-removed` at its last known path.

**Rejected.** Linking it in lost+found. It has no data to save, and most of these inodes were deleted.

**Cost.** One finding for each such inode, also for one that was deleted. No read.

**Wrong guess.** The removed parent seemed to be the cause. The oracle had missed that the dirfrag proves the departure, because it took a corrupt snapshot dentry for a corrupt head dentry.

**Tests.** Three cases of `JournalAuthorityTest` with `HasLeftItsName`. The feature workload now demands a finding for each such live inode.

## Live directories in lost+found/deleted

Seed 880004 lost a journal, and the dirfrags of two nested, empty directories and of their parent. Only the backtrace of a file in a purge queue, and a snapshot, still named them.

1. The file was unlinked, and the directories stayed.
2. The file was unlinked, and the lost journal also had the two `rmdir` calls.

In the second, the snapshot keeps both directories as strays, so no purge queue lists them, and their stray dentries are in the lost journal. The parent's dirfrag, which alone would differ, is lost in both.
Linking them would bring back each directory that `rm -r` has removed. So they stay reachable in `lost+found/deleted`, with the last known path in the finding. This is by reading; the second history was not run.
