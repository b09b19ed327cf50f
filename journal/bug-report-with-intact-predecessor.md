# One corrupt replaced job hid the findings of the others

**Found by** a tester, a model. Job 2 published a file with lost attributes, job 3 finished the repair, and the control record or
the parameters of job 1 were overwritten. After a warning, `explain` said that the file has no finding, and `report` omitted it.

**Cause.** `for_each_inherited_record` (`src/cli/effective_findings.cc`) discards the whole list if `list_required_predecessors`
throws for one job.

**Fix.** `for_each_readable_predecessor` handles the errors of each job separately. The summary had the same mistake, and uses it too. The
warning no longer repeats the advice to run `--restart`.

**Test.** `test_report_with_intact_predecessor.py`.
