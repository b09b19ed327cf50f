# After cephfs-data-scan, an intact journal's renames were reverted (FIELD-4)

**Found.** By a tester, a model. `mv config config.bak` and a new `config` were undone as `repaired`, also with
`--prefer-dentries`.

**Cause.** The stock tool restarts an inode's version and leaves its backtraces. The old backtrace then beat the journal,
and the option applied only against descendants.

**Fix.** A journaled move away from the stored dentry beats a backtrace at that dentry if the inode has no btime, as after
the stock tool, or if the option is given.

**Rejected.** Applying that to every inode, as the report suggested. After a rollback of the metadata pool, a file that was
renamed back has the same three claims, and its backtrace is right.

**Cost.** None.

**Tests.** `LocationOrderTest`, and `test_intact_journal_wins_against_backtraces_from_before_cephfs_data_scan`.
