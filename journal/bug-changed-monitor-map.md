# The fence misread the sessions after a monitor had been removed

**Found by** a tester, a model, with `test_record_removed_monitor.py` and `test_record_numeric_monitor_name.py`.

| It showed as | Cause | Fix |
|---|---|---|
| Without cephx, a connected former client was not listed, and overwrote newer data | The remainder of its id named the wrong monitor, whose watermark was lower | The remainder counts only if the monitor map has always had the same members |
| With monitors named `0` and `2`, every recovery failed | librados takes a numeric name for a rank | The query passes the rank |

**Rejected.** Bounding the id by the monitor's newest one: the ranges of two monitors can overlap.

**Cost.** Each query reads the earlier monitor maps. Without cephx, if the members have ever changed, sessions from after the failure are listed as ambiguous too.

**Tests.** `test_removed_monitor.py` and `test_numeric_monitor_name.py`.
