# A long scan on many large hosts could not finish (S2 to S5)

**Found by** a reviewer, a model, by reading.

**Symptom.** In virtual time, with 640 hosts of 32 threads, the coordinator's heap passed its 256 MiB in minute 26 of an
8-hour scan, and a process that only read the job took 264 MiB. By reading, the merge's log entry and the stage descriptor
later exceed `osd_max_write_size`, on every resume.

**Cause.** Every thread committed every 7 s, each commit added runs, and every process that opened the job kept all of them.
A merge listed all its inputs in one value. A run was as small as one thread's write buffer.

**Fix.** No stored format changes.

| Row | Change |
|---|---|
| S2 | The commit interval grows by 7 s for each 2,000 commits of the stage, so their number grows with the square root of the thread time |
| S2, S4 | The catalog keeps at most 4,096 runs of a stage, and reads longer lists from the log, for one dataset at a time |
| S3 | A merge takes the smallest 250,000 runs, and the log is written in batches of 512 KiB |
| S5 | A run has up to 8 write buffers. Runs and descriptors are written in pieces of 3 MiB |

**Measured** in virtual time, with an agent's crash every 10 minutes and the coordinator's after 6 hours: the job ends after
517 minutes with the expected sum. The largest write has under 3 MiB, the log 57 MiB, the largest heap 176 MiB and a reader's
77 MiB. Its records are tiny, so the runs that full buffers add on a real cluster are not in these figures. Each costs 48 bytes
in the coordinator while its dataset is merged.

**Wrong guesses.** The first version of the test did not end within 13 minutes of CPU time. Its timers fire once per minute, so an agent that
started in mid-period saw the lease expire and took over, every 10 minutes. That also showed a real cost: each commit compared
its attempt with every stalled one, which was 70% of a profile. Attempts are now indexed by task.

**Cost.** By the formula, late in such a scan a crash loses up to about half an hour of an agent's work, and a takeover that of every
agent. The measured run took 37 minutes more than its 8 hours of work. A stage with fewer than 2,000 commits is as before. A takeover
still reads the whole log.

**With the engine of format 2.** It compacts the log instead of paging it ([engine-coordination.md](engine-coordination.md#state-of-a-long-scan)),
and passed 256 MiB in minute 19 of the same test. Each row adds to those above it. The figures are the largest heap, in virtual time.

| Change | Result |
|---|---|
| Full-size runs, log batches of 512 KiB, and at most 32 MiB of unacknowledged task inputs | 259 MiB in minute 19 |
| A checkpoint's commit waits for the worker's next tick, because each report repeats all 32 attempts | 276 MiB by minute 64; half the CPU time |
| A compaction copies the stage's start without decoding its 245,760 tasks; a task's key ranges are inline; a prefetch counts 1 KiB for each read | 231 MiB until minute 309, then 258 |
| A compaction merges only commits of a similar size; a successor keeps the stage's checkpoint interval; only contested attempts are compared | 249 MiB; 277 with another schedule |
| At most 8 attempts of a compaction in one process | No gain; removed |
| A stage's tasks are moved into the catalog, and a compaction begins after 3 items per attempt instead of 6 | 140 MiB, but unfinished after 10 hours |

The wrong guess was that the runs took the memory. The peak was the compaction: 60 MiB for the decoded tasks, and then its own 32
attempts in the coordinator's process, which rewrote every record each time.

The job did not end because no crashed agent ever timed out. A gap between two polls restarted the workers' timeout, and in this test
every poll follows a gap. A worker now also times out if it is silent across two gaps, once all inboxes have been read. The job then ends
after 495 minutes, with a largest heap of 140 MiB and a log of 130 MiB. The test takes 450 s of CPU time.

A run of several writes keeps its hedge: the first write chooses the object, and the others follow it. No write truncates, because
a cancelled one may apply after them. A snapshot is written one batch at a time, and the last write puts it into effect. If the
coordinator dies in between, those batches stay until `cleanup`.

**Tests.** `tests/scale/long_scan_test.cc` and `ManyRunsTest`.
