# A replaced job's corrupt record stops `explain` and `report`

**Found by** a tester, a model. After job 2 had reopened the filesystem, the control record or the key `parameters` of job 1 was
overwritten. `explain` exited with 1 even for an inode of job 2's plan, as did `report`, `cleanup` and `cleanup --job 1`. The
advised `recover --restart` needs a stopped filesystem.

**Cause.** `for_each_inherited_record` (`src/cli/effective_findings.cc`) calls `list_required_predecessors` outside its `try`.
`explain` did not read earlier jobs before it [showed their findings](bug-report-of-replaced-job.md).

**Fix.** `explain` and `report` warn, and omit the findings of the replaced jobs.

**Still open.** `cleanup` fails as before. No fix has been tried.

**Test.** `test_explain_with_corrupt_predecessor.py`. Its test of `cleanup` is expected to fail, except for the control.
