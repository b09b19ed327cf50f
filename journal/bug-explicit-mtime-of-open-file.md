# An undamaged recovery replaces synced mtimes

**Found by** a tester, a model, who compared recovered trees with what the client had read before the crash.

**How it showed.** A client wrote files, closed and renamed them, and called `syncfs`. It stayed mounted. After a flush 30 s later,
`fs fail` and `recover`, all 20 had a later mtime, including the 10 whose mtime it had set. Such files get only
`open-for-writing`, of severity `repaired`. Replay keeps every mtime if the client reconnects. The random workloads kill
the client, and then replay replaces the mtimes too.

**Cause.** On Ceph 16, a file that is renamed directly after its close keeps its `client_ranges`. With complete journals,
`resolve_file_state` takes the newest mtime of its objects, even that of a backtrace write, or of a write before the times were set.
`resolve_open_file_mtime` excludes both, but applies only if a journal is incomplete: see [H12](bug-open-file-mtime.md).

**Fix.** That rule applies to every open file that keeps its size.

**Cost.** An undamaged crash can give `mtime-uncertain`. An overwrite whose mtime only the client had keeps the earlier mtime, with that finding,
if the MDS wrote the backtrace afterwards. One more read of object 0 for each such file.

**Tests.** `test_explicit_mtime_of_open_file.py`, whose `recover` case failed before. A unit test, one test of `test_lost_file_updates.py` and the
feature workload required the mtime that replay gives with a killed client. They now require the recorded one where no later write is proven.
