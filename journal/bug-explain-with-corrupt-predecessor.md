# A replaced job's corrupt record stops `explain` and `report` (open)

**Found by** a tester, a model. After job 2 had reopened the filesystem, the control record or the key `parameters` of job 1 was
overwritten. `explain` exited with 1 even for an inode of job 2's plan, as did `report`, `cleanup` and `cleanup --job 1`. The
advised `recover --restart` needs a stopped filesystem.

**Cause.** `for_each_inherited_record` (`src/cli/effective_findings.cc`) calls `list_required_predecessors` outside its `try`.
`explain` did not read earlier jobs before it [showed their findings](bug-report-of-replaced-job.md).

**Not fixed, and not yet tried.**

**Test.** `test_explain_with_corrupt_predecessor.py`, which is expected to fail except for its control.
