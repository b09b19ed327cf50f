# Sorted runs and the shuffle

**Problem.** With one object per producer and consumer, 1,000 hosts need a million objects per stage. With one run
per scan task, a consumer reads thousands of tiny runs.

**Choice.** A thread runs up to 128 tasks as one attempt with shared buffers, and writes runs that span the key space.
Consumers read their slice through a block index. Above 192 overlapping runs, a merge stage combines them in about
sqrt(n) groups, which balances the reads of a merge task against those of a consumer. The task count is at most
sqrt(work / 200 µs), because each task costs the coordinator and the next stage a fixed amount.

**Sorting** is one counting-sort pass on the leading key bits, then pdqsort per bucket. IPS4o was not tried. First
version, with LZ4 blocks, on the in-memory store: 8 million records of 44 bytes, CPU time, one run on a loaded machine.

| Buffer | Fan-in | Append, sort, compress, write | Read and merge |
|---|---|---|---|
| 12 MiB | 62 | 161 ns | 74 ns |
| 48 MiB | 16 | 170 ns | 62 ns |
| 384 MiB | 2 | 256 ns | 47 ns |

A larger buffer is slower per record, probably from cache misses while gathering payloads. Blocks now use zstd.

**A trap.** A key with millions of records spans many runs with the same first and last key. By key range they all
overlap, so no merge could lower the fan-in, and merging would never end. The runs of one sorted sequence therefore
have consecutive ids, and readers chain them.

**Side inputs.** A lookup reads one block per overlapping run, so a dataset with many lookups is merged first. At
first that also applied to large datasets that tasks only seek through within their own range, where the extra pass
gains little. Those are now declared as `joined_inputs`.
