# `recover` inherits the options of an undone job with a corrupt control record

**Found by** a tester, a model, who tested [a fix](bug-options-after-corrupt-control.md). That fix introduced it.

**How it showed.** `recover --keep-offline --infer-owners` gives a file to the wrong user, so the operator runs `undo`. The job's control
record is then corrupted. A plain `recover` infers the same owner again. With an intact record, the file is root's.

**Cause.** `inherit_options` (`src/recovery/start_job.cc`) takes each job with a corrupt control record for one that the command would have
resumed. The phase of an undone job was in that record.

**Fix.** A job whose latest request is a successful `undo` passes on no options.

**Test.** `test_options_after_undo.py`. Each case but `control` failed before.
