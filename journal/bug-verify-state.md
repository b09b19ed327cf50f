# `verify` ignores the state pointer, and `cleanup` ignores a verification's state (open)

**Found by** a tester, a model. After a repair with `--state-pool spare`, `status` found the job without that option, but the `verify` that it
advised created the default pool, or exited with 5 if that was full. After a killed `verify`, the last `cleanup` left its runs.

**Cause.** `verify_filesystem` (`src/recovery/verification.cc`) passes the default pool's name to `JobCounter::find` as an explicit choice.
Only a later `verify`, which needs a stopped filesystem, deletes the verification's RADOS namespace.

**Not fixed, and not yet tried.**

**Test.** `test_verify_state.py`, which is expected to fail except for its controls.
