# `verify` missed a job's writes, and could confirm a damaged tree

**Found by** a tester, a model. During `verify`, `publish --subtree` repaired a lost dirfrag, and `plan --restart` rolled that back. `verify`
exited with 0. A `verify --state-pool spare` during a publication from the default pool exited with 4 on the repaired tree.

**Cause.** It compared only the latest job of the selected pool, before and after. Neither job 1 before nor job 2 after had writes.

**Fix.** `JobWriteDetector` (`src/recovery/verification.cc`) compares each job from the initially latest one on, in the verification's pool, in
each pool with nsrebuild's tag, and in the pool that the state pointer names. A job that was deleted meanwhile counts as having written.

**Rejected.** PG versions, whose probe needs write access to the metadata pool.

**Cost.** Twice 128 reads for each tagged pool that has no job of the filesystem.

**Limit.** Another pool is skipped if it is down or forbidden. A job in an operator's untagged pool is missed if both its first write and its
`undo` are within the check.

**Test.** `test_verify_during_replacement.py`.
