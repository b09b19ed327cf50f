# A split report took time proportional to users times findings

**Found by** a tester, a model, as a measured lead on 0.4.0 without a script: 0.3 s of CPU for 400 users, and 7 s for 4,000. `bench/split_report.py` shows it.

**Cause.** Each pass over the audit log served 250 reports, to stay below 1,024 file descriptors, and offered every record to each of them.

**Fix.** A record goes only to the reports of its readers, unless it is public context or an uncertain subtree. The command raises its limit on descriptors, and a pass serves up to 5,000 reports.
A page writes each row at once, where it had held 2,000.

| CPU and peak memory, one run each on a loaded host | Before | After |
|---|---|---|
| 400 users, 100,000 findings | 3.0 s, 55 MiB | 1.3 s, 40 MiB |
| 4,000 users, 1 million findings | 185.7 s, 59 MiB | 17.0 s, 143 MiB |

**Not chosen.** Temporary files per group of users would need one pass under any limit, but would put private names on disk once more.

**Cost.** 26 KiB of buffers per open report, so at most about 170 MiB. Under a hard limit of 1,024 descriptors a pass still serves only 256 reports.

**Test.** `ReportFilesTest.PassesDoNotGrowWithTheUsersAndEachReportHasItsOwnAndThePublicFindings`, which fails on the former code. It counts passes; no test counts the offers.
