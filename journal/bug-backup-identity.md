# A filesystem's own backup was refused, deleted or overwritten

**Found by** a tester, a model, with `test_backup_identity.py`, `test_backup_keep_with_other_state_pool.py` and `test_export_of_other_filesystem.py`.

| How it showed | Cause | Fix |
|---|---|---|
| After a new metadata pool, the export was "of another filesystem", and `--keep` deleted the backup | Both pool ids had to match | The root's btime and one pool, or without a btime the first data pool |
| After a lost root, a successor had no backup | It took its predecessor's new btime for the original | The earlier jobs' findings count too |
| The timer deleted the backup of a job in another state pool | Its key could not read that pool, so it saw no job | It then deletes nothing |
| A second filesystem's timer replaced the first one's export | Both read one environment file | Such an export is not replaced, and the unit also reads `/etc/default/nsrebuild-<fs>` |

**Cost.** Backups accumulate while a job is in a pool that the timer's key cannot read.

**Tests.** `test_backup_identity.py`.
