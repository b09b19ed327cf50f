# Foreign objects filled or grew an intact file (INPUT-1, INPUT-8, FIELD-1)

**Found.** By two testers, both models, with no damage. One object in a tenant's RADOS namespace became the contents of
another tenant's empty file, whose later writes then went there too. One object name grew a file to 16 PiB. In a data pool
that an earlier filesystem had used, closed files of 12 bytes grew to 6 MB of its data. All findings had the severity
`repaired`.

**Cause.** The rules for lost updates ran although nothing was shown to be lost.

**Fix.** A layout follows data only if a journal is incomplete, and never out of a RADOS namespace of its own. No file grows
beyond `max_file_size`. With complete journals, a closed file grows only on evidence of a later change, which a rollback of
the metadata pool leaves: a newer backtrace, or a client's write after its ctime. Other bytes are `data-unreferenced`.

**What else was tried.** Comparing the object's mtime with the file's btime is not enough: the new file's own writes renew
the mtime of object 0, which keeps the old bytes. The comparison is not used after a lost journal, since a client may give
objects an old mtime. The first version also stopped a stray from growing, which would have leaked its objects; an existing
test showed that.

**Cost.** After a rollback, a file whose writer's clock was behind its ctime is reported and not grown. After the loss of a
journal, an empty file in the default RADOS namespace still follows foreign data, with a finding to review.

**Tests.** `FileExtentTest`, `FileExtentRuleTest`, `test_namespace_objects.py` and `test_reused_pool.py`.

**Regression.** A tester, a model, changed the RADOS namespace of an empty file in a lost journal, and its data then had no
path. Such a file now follows its data and belongs to root, which keeps the bytes reachable and exposes no later write: see
`test_own_data_beyond_size.py`.

**Second regression.** The same tester showed that the ctime is too late a bound. If a stock journal reset discarded a file's growth,
and a `chmod` followed, the file's own appended bytes were `data-unreferenced`. The bound is now the mtime, for
[every object](bug-rewrite-after-journal-reset.md). It stays the ctime if a client has set the times, since `cp -p` sets an mtime before its own
writes: there an append and foreign bytes leave the same evidence, and the bytes are `data-unreferenced`. It costs one read for
each such file. See `LostGrowthTest` and `test_append_is_restored_after_service_on_a_reset_journal`.
