# Synthetic benchmarks

These runs are of release 0.1.0, whose engine has been replaced since.

`nsrebuild-lab synthetic` runs the real scan and planner on a filesystem whose objects are computed on demand. It
measures `nsrebuild`'s own code, without the cost of reading from OSDs, at sizes that fit on no disk. Nothing is
published. Every figure on this page is from the synthetic store.

## Running it

In one process, with the state pool in memory:

```sh
build/nsrebuild-lab synthetic --objects 10000000 --threads 8 --memory-limit 2GiB
```

With agents as processes, on this or other hosts, and the state pool in a lab cluster. Only this form measures the
memory of agents and of the coordinator:

```sh
eval "$(build/nsrebuild-lab start /dev/shm/lab --osds 2 --replicas 1 --pgs 32 --osd-size 20G)"
for agent in 1 2; do build/nsrebuild-lab synthetic-agent --threads 4 & done
build/nsrebuild-lab synthetic --agents 2 --threads 1 --memory-limit 128MiB --objects 200000000 --pgs 256
```

It takes the options of `generate` and `damage` ([testing](../docs/testing.md#generated-namespaces)), and `--ranks` and `--pgs` (per pool). It exits
with 4 unless the audit log names exactly the injected duplicate primaries, name collisions and cycles, sends nothing
else to lost+found and has the expected winner for every restored or moved dentry, and the plan keeps every file.
It prints its progress to standard error every 10 s, and its result before it deletes the job's state.

| Field | Meaning |
|---|---|
| `cpu_us_per_object` | CPU time of all processes, less the time that computed objects. With agents it includes librados for the state pool, but no OSD. |
| `generation_us_per_object` | The time that computed objects. `cpu_seconds` is the total of both. |
| `scan_bytes_per_inode` | Compressed output of the `scan` stage. |
| `state_bytes_per_inode` | Everything written to the state pool, before replication. |
| `spilled_bytes_per_inode` | The part of that which was written early because a task's memory was full. |
| `peak_*_memory_mib` | Peak resident memory, including the generator's tables. |
| `unreported_agents` | Agents that died or did not stop within 30 s. The CPU and memory figures lack them. |

## Results

The host is a virtual machine with 32 AMD EPYC cores and 128 GiB, shared with other jobs. CPU times of one binary
vary by up to 1.8 times with the load on it, and the generator's time varies with them. No run had a mismatch.

### At size

Two agents with 4 threads and the default limit of 1 GiB, and 2 OSDs on tmpfs for the state pool. Every run had
40,000 lost dirfrags, 2 million renames and 1,000 cycles.

| | Stand-in, two runs | Production's shape |
|---|---|---|
| Options | `--objects 200000000 --pgs 256`, seeds 51 and 53 | `--files 50000000 --objects-per-file 2 --directory-percent 24 --pgs 1024 --seed 52 --lost-dirfrags 40000 --renames 2000000` |
| Objects in both pools | 210 million | 116 million |
| Files, directories | 160 million, 10 million | 50 million, 16 million |
| Duplicate primaries, all found | 695,831; 696,716 | 698,717 |
| Name collisions, all found | 7,942; 7,995 | 7,875 |
| Load average of the host | about 60; about 15 | about 20 |
| Wall time, including generation | 584 s; 393 s | 234 s |
| CPU per object, without generation | 7.3 µs; 6.3 µs | 8.1 µs |
| The generator's CPU per object | 8.1 µs; 7.0 µs | 6.4 µs |
| Bytes per inode out of the scanners | 76; 76 | 80 |
| Bytes per inode written to the state pool | 104; 104 | 156 |
| Of those, spilled | 32; 57 | 88 |
| Peak memory of an agent | 759 MiB; 751 MiB | 740 MiB |
| Peak memory of the coordinator | 55 MiB; 51 MiB | 50 MiB |

The targets for 200 million objects are 3 µs, 80 bytes per inode, 1 GiB and 256 MiB. **Bytes and memory meet their
targets; CPU does not.** No single part dominates it: [synthetic-costs.md](synthetic-costs.md) has the
profile. Reading an object from a real OSD costs 75 to 190 µs.

These runs needed no merge stage for the scan's output. Billions of files need one, which writes that output a second
time. With `--objects 20000000 --pgs 256 --threads 4 --memory-limit 86MiB --seed 64`, which forces it, the scan wrote
72 bytes per inode and the merge stages 60 more.

### 3.2 billion files

One run on [40 hosts](../docs/testing.md#many-hosts) with 2 AMD EPYC cores and 8 GiB, whose OSDs hold the state pool with one
replica. It filled 66% of their 22 GiB disks. Each file has one object, and there are 204 million directories.

```sh
nsrebuild-lab synthetic-agent --threads 3    # on each host
nsrebuild-lab synthetic --agents 40 --threads 1 --memory-limit 128MiB --files 3200000000 --objects-per-file 1 \
  --pgs 4096 --seed 71 --lost-dirfrags 40000 --renames 2000000 --cycles 1000
```

| | |
|---|---|
| Wall time, including generation | 1,134 s: scan 574, its two merge stages 195, `trace-paths` 154, `resolve-inodes` 78 |
| Duplicate primaries, name collisions and cycles, all found | 707,053; 8,005; 1,000 |
| Peak memory of an agent; of the coordinator | 634 MiB; 54 MiB |
| CPU per object, without generation; the generator's | 8.9 µs; 7.6 µs |
| Bytes per inode out of the scanners | 95 |
| Bytes per inode written to the state pool; of those, spilled | 184, or 626 GB in all; 4.7 |

With 2 objects per file and 24% directories, the state is projected to be about 1 TB.

### Ten times the size

CPU µs per object: one process, 4 threads, 64 PGs, seeds 61 to 63, the two sizes alternating. The target is a growth
of at most 20%.

| Shape | Options at the larger size | Smaller | Ten times that | Change of the median |
|---|---|---|---|---|
| 19 objects per file | `--objects 10000000 --objects-per-file 19` | 0.84, 0.74, 0.85 | 0.86, 0.85, 0.84 | +1% |
| 25% directories | `--objects 5000000 --directory-percent 25` | 8.1, 8.7, 8.1 | 7.8, 7.9, 5.8 | -3% |
| One directory of 5 million | `--files 7000000 --objects-per-file 1 --largest-directory 5000000` | 7.6, 7.3, 7.8 | 5.4, 4.4, 5.1 | -34% |
| Metadata pool lost | `--objects 2000000 --lose-metadata-pool` | 24.1, 22.5, 23.3 | 23.0, 22.8, 23.2 | -1% |

Fixed costs weigh more at the smaller sizes. Larger runs are dearer again, as their lookups of directories miss the
cache: the stand-in's shape takes 4.0 to 4.6 µs at 4 million objects in one process.

## What the store does not model

- Objects are listed in a fixed permutation, not by RADOS's hash. Both make a PG a random sample of the tree.
- The object class is absent, so every object is decoded in the agent.
- Generated names come from a small vocabulary and inode numbers are consecutive, so real evidence may compress less.
- Every file has one link, the default layout and one data pool, so nearly all use the
  [short records](plain-records.md). Other files cost more CPU and bytes.
