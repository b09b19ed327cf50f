# The only good copy was overwritten although its OSD was up again

**Found** by a tester, a model: `test_record_unread_copy.py`. Only one OSD had a dirfrag, and was down during the comparison of the replicas. It returned before the
dirfrag was written, but the job overwrote its copy: a file became root's, and a hard link was gone.

**Cause.** Unread copies were compared again only at the start of a request, and only until the job's or a mount's first write.

**Fix.** They are compared directly before each publication's writes, and before the tables and journals are written. The comparison is skipped while the OSD map has
the epoch in which every OSD that was up has answered. A scrub error was ignored after the first write in the same way, and now stops each later request that publishes.

**Cost.** While an OSD stays down, its objects are compared once more for each new OSD map that such a check meets. An OSD that returns in the middle of one publication
still loses the copies that this publication writes.

**Tests.** `test_unread_copies.py`, and `test_scrub_error_stops_a_job_that_has_published_a_subtree`.

The same tester found that an OSD which failed during the job and was marked out gave the finding `replica-unreadable` for its replacement, so that a fault changed the audit log
(`test_record_backfill.py`). An unread OSD of a PG with too few acting OSDs now counts only if some PG was undersized when the job began. Test: `test_backfill_during_comparison.py`.
