# `cleanup` deleted the only record of restored attributes

**Found by** a tester, a model, with `test_cleanup_and_change_log.py`.

| It showed as | Cause | Fix |
|---|---|---|
| A second export failed after the shell had truncated the first, and `cleanup` succeeded | The log stayed marked as exported | An export marks it as unexported first |
| `cleanup` ran while `restore-attributes` asked, whose changes then had no readable log | Nothing checked the job again | Each batch of records first requires the job |

**Cost.** Four more reads for each batch of records.

**Test.** `test_cleanup_and_change_log.py`.
