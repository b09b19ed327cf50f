# `recover` drops the options of a job that has lost its control object

**Found by** a tester, a model, who tested [a fix](bug-options-after-corrupt-control.md). The bug is older than that fix.

**How it showed.** After `plan --infer-owners`, the job loses its control object. A plain `recover` creates a job without the option, and a
file that the reviewed plan gave to a user becomes root's. The job's parameters are intact.

**Cause.** `find_previous_job` (`src/recovery/start_job.cc`) recognizes only a corrupt record. An absent object reads as a retired job.

**Fix.** An absent control object of the newest job counts like a corrupt record.

**Test.** `test_options_after_lost_control.py`. Each case but `control` failed before.
