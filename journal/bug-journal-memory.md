# A journal of large xattrs exceeded the memory limit (E4, U2)

**Found.** By a model that measured the limits: 1,376 MiB under a limit of 1 GiB.

**Cause.** The scan deferred up to 8,192 journaled inodes, on the assumption of 1.2 KB each. With 60 KB of xattrs that is
500 MB.

**Fix.** It defers the records of 2 MiB of journal entries.

**Wrong measurement.** The test read `ru_maxrss`, which includes the parent's peak before `exec`, and so failed now and then
whatever the program did. It now polls `VmHWM`.

**Cost.** Ancestors are repeated in more records.

**Tests.** `test_journal_memory.py`.

The first form of that poll ended after the harness's default of 120 s, although the test allows 900 s and checks no duration. The plan of
this 1 GiB journal took 58 s on a busy machine, and exceeded 120 s once under heavier load. The poll now has the test's timeout.
