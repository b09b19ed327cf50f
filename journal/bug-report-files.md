# The report was readable by all, incomplete, and gave harmful advice (L26, OPS-14c, F5)

**Found by** a reviewer and testers, all models. Both files had mode 0644. After `--restart` of a job whose writes stayed,
the CSV lacked its entries in lost+found. And moving an entry "back" after a name collision overwrote the other file.

**Cause.** The umask applied, and the report read one job.

**Fix.** The files get mode 0600, also if they exist. The report adds the records of replaced jobs whose inodes are at
the recorded path in the repaired tree, which excludes their unpublished parts. The page and the runbook say
`mv --no-clobber`, and that a collision needs a new name.

The first version failed if a replaced job's plan was damaged, which a second tester found. It now warns.

**Cost.** A path lookup for each record of a replaced job. The tables of counts remain those of one job.

**Tests.** `test_report_finds_moved_entries_and_lost_data_and_is_private`,
`test_report_lists_the_lost_and_found_entries_of_a_replaced_job`, `test_report_after_damaged_plan.py`.
