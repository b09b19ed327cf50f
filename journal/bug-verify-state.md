# `verify` ignored the state pointer and running jobs, and `cleanup` ignored a verification's state

**Found by** a tester, a model. After a repair with `--state-pool spare`, `status` found the job without that option, but the `verify` that it
advised created the default pool, or exited with 5 if that was full. After a killed `verify`, the last `cleanup` left its runs.

**Cause.** `verify_filesystem` (`src/recovery/verification.cc`) passes the default pool's name to `JobCounter::find` as an explicit choice.
Only a later `verify`, which needs a stopped filesystem, deletes the verification's RADOS namespace.

By reading, a `verify` that overlapped `undo` or `recover` also reported a mix of both trees.

**Fix.** `verify` selects the pool as a new job does. `cleanup` deletes a verification while an MDS holds a rank, since none can succeed then.
`verify` reads the phase and progress of the latest job before and after its scan. If that job has writes and they differ, it exits with 3.

**Second fix.** A mount's writes during the check were not detected. Each of its transactions writes the job's control object, so `verify` also
compares that object's version while a mount can write. The lease's renewals raise it too, so an idle mount that has written can refuse a result.

[Other programs' writes](outside-writers.md#another-program-writes-during-verify) are found by a comparison of the pools.

**Test.** `test_verify_state.py`.
