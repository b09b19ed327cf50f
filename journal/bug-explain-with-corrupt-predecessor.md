# A replaced job's corrupt record stopped `explain`, `report` and `cleanup`

**Found by** a tester, a model. After job 2 had reopened the filesystem, the control record or the key `parameters` of job 1 was
overwritten. `explain` exited with 1 even for an inode of job 2's plan, as did `report`, `cleanup` and `cleanup --job 1`. The
advised `recover --restart` needs a stopped filesystem.

**Cause.** `for_each_inherited_record` (`src/cli/effective_findings.cc`) calls `list_required_predecessors` outside its `try`.
`explain` did not read earlier jobs before it [showed their findings](bug-report-of-replaced-job.md).

**Fix.** `explain` and `report` warn, and omit the findings of that job.

`cleanup` first replaces the corrupt records of the jobs before a repair that an MDS has served. Nothing depends on those jobs. It leaves
a corrupt predecessor of an unfinished job to `recover --restart`.

**Cost.** A job whose control record was replaced needs `audit` again, or `--discard-audit-log`.

**Test.** `test_explain_with_corrupt_predecessor.py`.
