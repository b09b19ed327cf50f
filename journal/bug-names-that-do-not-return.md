# Names did not return, and `restore-attributes` reported success

**Found by** testers, models, with the scripts below.

| Script | How it showed | Cause and fix |
|---|---|---|
| `test_access_exported_subtree.py` | Entries of an imported subtree were `possibly-deleted` | An import has no creation event. A pending backtrace without a stored dentry now counts as one |
| `test_access_journal_reset.py` | After `cephfs-journal-tool journal reset`, or a replaced job, nothing returned or was listed | The job sees an intact journal. An intact dirfrag that is older than its record in the backup now shows the loss, in a sample of 1,024 records. The replaced jobs' findings are read too |
| `test_access_second_journal_loss.py` | A second journal loss reverted the restoration, which then counted as somebody's change | The logged prior state with the prior ctime is now the repair's |
| The same | A backup between two repairs restored `0:0 0600` | After an earlier job, such a record is `listed-as-locked`. `--job` applies that job's backup. No older one applies by itself, since root may have closed the inode on purpose |
| `test_restore_false_success.py` | A shortened file, a journal-only hard link and an earlier job's losses went unmentioned | Each is listed |
| `test_restore_full_metadata_pool.py` | With a full metadata pool, existing inodes were `deleted`, and names were skipped for good | The MDS then answers ESTALE for each uncached inode. The pool's flag is checked around each group of requests, before any outcome is stored |

**Cost.** Up to 1,024 reads of fnodes, and two monitor commands per group of requests. After an earlier job, the files that really were `0:0 0600` are listed as closed.

**Tests.** `test_restore_lost_names.py`, `test_restore_false_success.py`, `test_restore_full_pool.py`.

**Open.** A recreated name that a second journal loss removes is not made again. See also [renamed inodes](bug-backup-of-moved-inode.md).
