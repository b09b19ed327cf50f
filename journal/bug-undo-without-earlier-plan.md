# Discarded updates return if the plan of the undone job is not read (open)

**Found by** a tester, a model, who tested [a fix](bug-journal-leftovers-after-undo.md). The bug is older than that fix.

**How it showed.** A journal that was once reset loses its header and its live objects. The first job ignores the discarded entries, and is
undone. The next job reverts a chmod, a rename and a new file if it has another `--state-pool`, or if the first job has lost its job object.
Neither case gives a warning. The tree is the same if the first job has lost its runs, or is of a build without `diverged_entries`.

**Cause.** `find_planned_predecessor` (`src/recovery/inherited_evidence.cc`) searches only the job's own state pool, and needs a plan with
that dataset.

**Not fixed.** The job could also search the other state pools. Without a record, it could report a headerless journal whose dirfrags a
client wrote last.

**Test.** `test_undo_without_earlier_plan.py`. Each case but `control` is expected to fail.
