# A refused `undo` drops the options of a job with a corrupt control record

**Found by** a tester, a model, who tested [a fix](bug-options-of-undone-job.md). That fix introduced it.

**How it showed.** After `plan --infer-owners` and a write through the mount, `undo` is refused. The control record is then corrupted. A
plain `recover` makes a file root's that the plan gave to a user. Without the refused `undo`, the owner stays.

**Cause.** `find_previous_job` (`src/recovery/start_job.cc`) takes a job whose latest request is `undo` for undone, even if that request has
failed.

**Fix.** Only an `undo` that has succeeded drops the options. An interrupted one keeps them, as the advice for a partly undone job does.

**Test.** `test_options_after_refused_undo.py`. Each case but `control` failed before.
