# The interrupted truncation of a deleted file was reported and never finished (SNAP-9, L14)

**Found.** By a tester, a model. A file with a snapshot was truncated while its pool was stalled, and then deleted. After
the recovery, 9 MiB stayed in the head objects of a stray of size 0. The stock replay removes them.

**Cause.** The event that resumes a truncation was written only to rank 0's journal, and not for files without links.

**Fix.** Each rank's new journal has the event for its own strays, including deleted files that have `old_inodes`.

**Rejected.** Giving the stray its former size, so that the MDS empties it by itself. A snapshot that was taken after the
truncation could then get that size.

**Cost.** A stray with such a truncation is looked up once for each rank. The tester found no trigger for L14's other
case, a file that is not in the repaired tree.

**Tests.** `test_snapshots_stray_truncation.py`.
