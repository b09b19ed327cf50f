# Serial rounds and barriers of the planner

## Problem

On 496 hosts, `settle-names` took 18.9 s, although 90% of the hosts had finished after 3.5 s. The largest directory has 269,331 changed names, of which 12,123 need a stored dentry.
A batch had 8,192 names of either kind, and read most of the directory's 256 dirfrags, so one task made 32 serial rounds. Between the stages, the coordinator waited for merges and for its own reads.

## Changes

Simulated: `simulate-hosts --hosts 496 --objects 200000000 --largest-directory 2000000 --scale 64`, one run before and one after. Each row has its own stages.

| Change | Before | After |
|---|---|---|
| A name that needs no read is resolved at once. The check of outdated copies loads the ancestors of a batch together | `settle-names`: at most 2,851 operations on a host, 2.9 s | 740, 2.3 s |
| The coordinator reads the tables, the journals' boundaries and their ancestors beside `cut-cycles` and `place-inodes` | 2.0 s between `place-inodes` and the next merge | None |
| One merge serves `fill-lost-found` and `trace-paths` | Two, of 0.2 s each | One, of 0.3 s |
| A large dataset gets no second merge that only saves reads | `object_edits`: 1.0 to 1.2 s in 44 tasks | Not run. By count, each host of `build-objects` makes about 130 more reads |
| `require-parents` runs beside `check-objects`, and `check-dentries` beside the snapshot checks and the summary | | Not measured. The simulation has no `check-objects` |

On 496 real hosts, `settle-names` then took 5.3 s, with a tail of 0.8 s instead of 15.4. On 64, it took 1.2 s before and 0.9 s after. The time from `resolve-inodes` to the start of `build-objects` fell from 27.4 to 9.3 s, mostly through the [upper rows](ancestor-lookups.md).

## The cost of the fixes since 0.4.0

On those hosts, before these changes, `resolve-inodes` made 156 remote requests per host in both versions. `settle-names` rose from 144 to 257, and `place-inodes` from 48 to 79.
They read `unjournaled_names`, which also needs a merge of 0.1 s, and the ancestors for the check of outdated copies. In `synthetic`, the planner's stages took 6% longer.

## Rejected

| Option | Because |
|---|---|
| `cut-cycles` beside `settle-names` | It must not follow the links that lose their names |
| `sum-statistics` and `route-changes` in one stage | A directory's statistics are an entry change of its parent, which needs a shuffle |
| The reads for backtraces before the other reads of `build-objects` | They are a sixth of the reads, so by estimate it gains 1 s, for a second stage and its merge |
