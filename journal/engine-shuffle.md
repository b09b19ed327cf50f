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

Records now go to one of 256 partitions by their leading key bits as they arrive, so each partition is sorted and
gathered within the cache, and only the largest needs sort entries. For equal record counts, sorting and gathering fell
from 0.4 to 0.2 µs per object, but appending rose by nearly as much. What remains is 16 bytes less per record in the
buffer, and so fewer runs.

**No merge pass for the evidence.** At 200 million objects, two merge passes wrote 38% of the state pool's bytes. The
two stages that read the scan's output have one input each, so their cursor takes a quarter of the thread's memory
from the output buffers, and merges up to 768 chains under the default limit. Readahead had counted decoded bytes,
although it holds stored ones, so reads were a third of the size that memory allowed. The higher fan-in applies only
where each task reads at least 256 KiB of each chain. On 1,000 hosts a slice is far smaller, and the merge stage saves
operations. Billions of files still need one pass: a thread commits every 7 s, so there are thousands of runs.

Deleting a merge's inputs was considered. It would lower the peak by about a sixth, since the evidence and its merged
copy coexist anyway, and one lost run would then repeat a part of the scan. Not built.

**A trap.** A key with millions of records spans many runs with the same first and last key. By key range they all
overlap, so no merge could lower the fan-in, and merging would never end. The runs of one sorted sequence therefore
have consecutive ids, and readers chain them.

**Side inputs.** A lookup reads one block per overlapping run, so a dataset with many lookups is merged first. At
first that also applied to large datasets that tasks only seek through within their own range, where the extra pass
gains little. Those are now declared as `joined_inputs`.

A table's cache treated indexes like blocks. By calculation, 200 million directory rows have 19 MiB of indexes, the
cache had 13 MiB, and each level of each batch of lookups would have read them all again. A table now gets a quarter of
the thread's memory and evicts blocks first. Beyond about 400 million directories the indexes no longer fit under the
default limit with 4 threads; that needs fewer threads or an index of two levels.
