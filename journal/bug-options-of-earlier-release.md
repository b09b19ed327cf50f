# The successor of an earlier release's stale job kept `--infer-owners`

**Found by** a tester, a model, with `test_operator_inherited_options.py`. A plain `recover` gave a file to a user, although the manual says that such a job passes on no option.

**Cause.** The test compared the job format, which two releases can share, and not the planner revision.

**Fix.** It compares both. An existing unit test had expected the options to be kept, against the manual. The manual's behavior is the one that gives nobody access unasked.

The script's own job, which only an outside write has made stale, is now [refused before that write is looked for](bug-refusal-converts-job.md).

**Test.** `PlannerRevisionTest.JobWithoutAPlanIsReplacedWithoutItsOptions`.
