# Our own CPU, bytes and memory per object

All figures are from the synthetic store. The targets at 200 million objects are 3 µs of CPU per object, 80 bytes
per inode out of the scanners, 1 GiB per agent and 256 MiB for the coordinator. Memory is met. CPU (10.7 µs) and
bytes (104) are not.

## Measuring

The host is a shared virtual machine. One binary took 4.9 µs per object at one time and 8.7 µs fifteen minutes
later, with the guest nearly idle. The generator's own time per object, which the command also reports, moved with
it (5.5 and 8.8 µs), so it serves as a control. CPU gains below 15% could not be resolved.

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

## The agent that exceeded 1 GiB

Tasks get three quarters of the limit, yet an agent reached 1,092 MiB. Three agents then ran one job of 60 million
objects side by side: glibc peaked at 729 MiB, jemalloc at 580, and glibc with `MALLOC_MMAP_THRESHOLD_=262144` at
524. glibc raises the threshold to the size of the largest block freed. After the first 8 MiB run, runs and sort
arrays come from per-thread arenas and stay resident. One `mallopt` call avoids a new dependency.

## What is left

A profile at 5 million objects and 4.8 µs: about a fifth is zstd, a tenth each the chain table and the sort, a sixth
`resolve-inodes`, and no other part exceeds 5%. At 200 million objects two merge passes decompress and compress the
evidence again, and write 38% of the state pool's bytes. Not tried:

- One record for a file's first object and its backtrace, instead of two: a quarter fewer records.
- A fan-in above 192 for agents with memory to spare, which would postpone the merge passes.

Of the 104 bytes, each file's name is sent twice (from its dentry and from its backtrace), and the names of the
directories that a scanner meets only once are sent per file. Exact comparison needs all of them.
