# Our own CPU, bytes and memory per object

All figures are from the synthetic store. The targets at 200 million objects are 3 µs of CPU per object, 80 bytes
per inode out of the scanners, 1 GiB per agent and 256 MiB for the coordinator. Memory and bytes (76) are met.
CPU (7.3 and 6.3 µs in two runs, on a loaded host) is not.

## Measuring

The host is a shared virtual machine. One binary took 4.9 µs per object at one time and 8.7 µs fifteen minutes
later, with the guest nearly idle. The generator's own time per object, which the command also reports, moved with
it (5.5 and 8.8 µs), so it serves as a control. CPU gains below 15% could not be resolved.

It has no hardware counters. Later comparisons ran the binaries at the same time, which gives them the same load;
two copies of one binary still differed by up to 10%. A part's cost is its share of a call-graph profile, without the
samples inside the generator, times the run's CPU per object.

The first plan for separate agent processes was a file-backed store. It would have needed guarded writes and
notifications across processes. A lab cluster has both, and lets the agents run on other hosts, so the synthetic
store passes every other pool to real RADOS instead.

## Changes

The first version took 8.0 µs and 97 bytes at 10 million objects (64 PGs), and 10.4 µs and 129 bytes at 50 million
(256 PGs, agents), where it wrote 270 bytes per inode to the state pool in all.

| Change | Gain by itself | Kept |
|---|---|---|
| One ancestor chain per backtrace ([ancestor-chains.md](ancestor-chains.md)), with a serializer that writes through a pointer | 5.35 to 4.16 µs; 99 to 89 bytes. Appending and consuming varints had been 6% of the profile. | Yes |
| zstd level 1 instead of LZ4 | 82 to 66 bytes; 4.4 to 4.9 µs | Yes. A stored byte is replicated, and written again by a merge pass. |
| zstd level -1 | 71 bytes at the CPU of level 1 | No |
| Inode keys by bit reversal instead of multiplication | 73.5 to 74.2 bytes | No |
| jemalloc or mimalloc | 7.6 to 5.9 and 6.3 µs once; then medians of three of 8.3, 7.8 and 7.9 | No: within the noise |
| Link-time optimization, with jemalloc | Median 7.8 to 8.5 µs | No |
| A fixed mmap threshold for glibc | Agent peak 1,092 to 785 MiB at 200 million objects | Yes |

Bit reversal was a wrong guess. Multiplied keys have deltas of six or seven random-looking bytes, and reversal
should have made half of them constant. A likely reason that nothing changed is that the gaps between multiples of
one constant take few distinct values, which the compressor had already found.

## Second round

It started at 10.7 µs, 104 bytes from the scanners and 212 in all, and ended at 6.3 to 7.3, 76 and 104. Side by side at 3
million objects, three seeds took 7.4, 8.4 and 7.4 µs before and 5.3, 4.3 and 6.1 after. Gains in µs per object are
from one profile of each version at 6 million objects, in which the generator took 9.2 and 8.4 µs.

| Change | Gain by itself | Kept |
|---|---|---|
| Short records and a shortcut for intact files ([plain-records.md](plain-records.md)), with a varint decoder that has no loop | 0.9 µs in `resolve-inodes` | Yes |
| A set-associative chain table ([ancestor-chains.md](ancestor-chains.md)) | 0.5 µs; with the short records, 104 to 81 bytes | Yes |
| The order of the short records' fields | 81 to 76 bytes | Yes |
| Partitioned output buffers ([engine-shuffle.md](engine-shuffle.md)) | No measurable CPU; a fifth more records per run | Yes |
| A fan-in of 768 for the scan's output | No merge pass: 38% of the state pool's bytes | Yes |
| Output buffers in huge pages, and prefetching and early freeing of read results | Own over generator time: 0.70 to 0.74 before, 0.68 to 0.74 after, four runs each | No |
| 13 settings of zstd's hash size, match length, step and literal coding | None was faster than level 1's 3.5 ns per byte by more than the noise; decoding takes 1.2 | No |
| jemalloc, preloaded | 14 to 21% in four side-by-side runs; mimalloc 17% and tcmalloc 11%, one run each | No: on real Ceph it changes the total by at most 3% ([rados-client.md](rados-client.md)), which does not pay for a dependency |

With the metadata pool lost no file is intact, and the short records only add their expansion. Side by side at 500,000
objects, that case took 23.1, 25.7 and 28.1 µs before and 22.6, 23.3 and 24.1 after.

The first round had dismissed the allocator as noise. That was wrong; alternating runs could not resolve it.

## The agent that exceeded 1 GiB

Tasks get three quarters of the limit, yet an agent reached 1,092 MiB. Three agents then ran one job of 60 million
objects side by side: glibc peaked at 729 MiB, jemalloc at 580, and glibc with `MALLOC_MMAP_THRESHOLD_=262144` at
524. glibc raises the threshold to the size of the largest block freed. After the first 8 MiB run, runs and sort
arrays come from per-thread arenas and stay resident. One `mallopt` call avoids a new dependency.

It came back with the partitioned buffers, whose 8 KiB chunks are below that threshold: an agent reached 1,020 MiB in
the last stage, which copies the journals in large allocations on top of the retained heap. `malloc_trim` after each
long attempt lowered the peak to 759 MiB, for 1% of the CPU time. It cost much more on real Ceph, so it now runs
once per stage: see [baseline.md](baseline.md).

## Ten times the size, with production's features

`nsrebuild-lab synthetic --objects-per-file 2 --directory-percent 24 --snapshots 30 --hard-link-percent 1 --second-pool --threads 2`, with seeds 81 to 83 and the two sizes alternating.
The damage grows with the size. The host was overloaded, so the time is CPU time, without the generator's. No run had a mismatch.

| `--files` | Objects | CPU µs per object | State bytes per inode | Of those, from the scanners |
|---|---|---|---|---|
| 300,000 | 0.99 million | 15.3, 15.7, 14.8 | 208, 217, 210 | 93, 93, 93 |
| 3,000,000 | 9.93 million | 15.8, 14.9, 14.0 | 204, 203, 202 | 117, 115, 115 |

Time and state grow linearly: per object, their medians fall by 3%. The scanners' share grows by a quarter.

The first run never ended. The scan lists a whiteout again at the position of its name, and this store has another order. It now lists the whole page again if the names do not give its positions: `test_synthetic_store.py`.

## What is left

The profile is flat. Shares at 30 million objects, with an agent:

| Part | Share |
|---|---|
| The stages after `resolve-inodes` | 20%, partly zstd |
| zstd, in all stages | About 18% |
| Freeing and searching the store's read results | 12% |
| Decoding dentries and backtraces | 8% |
| Ancestor chains, both stages | 8% |
| librados and the kernel, for the state pool | 5% |

At 200 million objects the time after the scan grows faster than the scan, because lookups of directory rows miss the
cache. No single change would give the factor of 2 that is missing. The largest that remain:

- An intact directory still gets a full resolution, which five later stages decompress. The shortcut for files has no
  counterpart, so a namespace with 25% directories costs much more per object.
- LZ4 would halve the compressor's share, but add a quarter to the bytes and miss that target.
- Read results that refer to one buffer per batch, instead of a map of strings each. The object class, which is the
  default scan path, does not have that cost.
