# A renamed live file was reported as deleted for certain (L9)

**Found.** Listed by the authors, and reproduced by a tester, a model. The text of `leaked` said that no rename was lost,
and the summary left the file out.

**Cause.** Two histories leave the same evidence: a backtrace, a newer dirfrag without the name, and complete journals. In
one the file was unlinked and its purge was lost. In the other it was renamed, the journal was reset, and an MDS has since
trimmed the reset event.

**Fix.** The finding names both, and the file counts as inaccessible. It stays in `lost+found/leaked`, since its new name is
in no record.

**Cost.** Truly leaked files count as inaccessible too.

**Tests.** `LeakedFileCountsAsInaccessible`, and `test_file_renamed_before_stock_journal_reset_is_not_declared_deleted`.
