# Open: a replacing job counts a moved entry as missing

**Found by** a tester, a model, who compared the findings of two jobs on a generated namespace.

**How it shows.** Only a backtrace records a file's move out of a directory whose dirfrag is lost. Job 1 gives that directory `entries-uncertain`.
After `publish --subtree` and a mount's write, job 2 gives it `entries-missing`.

**Cause.** `shows_missing_entries` excuses a deficit by the uncounted entries of other directories. After job 1's writes, the target counts the
moved file. The source keeps its old count: it is unpublished, or its dentry is in a parent of which only statistics change.

**Not fixed.** The pools are then the same in these histories:

1. The entry was moved, and the first job has repaired its target.
2. The target always had that file, and the source has lost a symlink.

The first job's plan separates them. Adding its uncounted entries to the second job's would count those of unpublished targets twice, and so excuse
real losses. An exact rule needs a new evidence record for each directory, which was not built.

**Test.** `test_missing_entries_of_replaced_job.py` is expected to fail, except for its control.
