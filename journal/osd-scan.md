# Scanning inside the OSD

Through librados the scan cost 117 µs of CPU per object (82 in the OSD, 35 in the agent), nearly all of it per
operation. All figures are from real Ceph 16.2.15, 1,050,898 objects, 4 OSDs just restarted, on a loaded host.

## Options

1. **A listing filter that decodes, and a method that fetches its records.** The starting design; not built. A filter
   sees one xattr per listing, and the evidence needs three or four (`parent`, `layout`, `symlink`, the object info).
   Each fetch logs about 400 bytes. By the earlier measurements, three passes add up to 56 µs and 1.2 KB of log per
   object, before dirfrags. Records would also have to wait in the OSD between two operations.
2. **One stateless method that lists the PG and reads BlueStore.** Chosen first. A filter needs private OSD symbols too, so
   both options are tied to a build id. First run: 23 µs in the OSD and 3 µs in the agent, and identical evidence.
3. **Iterating RocksDB's keys directly.** Replaced option 2's reads; the method and its protocol stayed.

## Reading RocksDB in key order

In option 2's profile, the class's own code had 3% of the OSD's samples. The rest was malloc, the block cache, Bloom
filters, index seeks, the onode cache and the scheduler: each object was listed, then looked up again by key. On a
disk capped at 150 IOPS it read 560 data objects or 32 dirfrags per second, about one 4 KiB block per disk read.

Onode keys and per-PG omap keys both sort by position, so one merged iterator over each key space's column families
reads a batch sequentially. The class now parses those keys and the start of the onode itself.

1 million objects, 4 OSDs on tmpfs, cold, three alternating runs on a host at load average 60 to 70:

| | OSD CPU s, whole job | Scan s |
|---|---|---|
| BlueStore's calls (`f30c038`) | 53.6, 46.1, 51.2 | 11.5, 5.5, 6.5 |
| RocksDB iterators (`f0254aa`) | 23.1, 19.4, 26.5 | 2.2, 2.1, 2.1 |

Other commits lie between the two, among them smaller evidence records, so this is not the change's gain alone.
The whole job's wall time showed no gain under that load: 9.4 to 10.3 s against 9.2 to 19.3 s.

Three parts came with it. None was timed alone, and none on a slow disk:

- **256 KiB of read-ahead** in each iterator.
- **A minimum batch** of 1,024 objects or 512 KiB before the 10 ms deadline counts. On a hard drive the first read of
  each column family outlasts the deadline, and a call would return one object. The price is a longer PG lock there.
  The latency table below predates this.
- **The size of every later data object.** The iterator has its onode anyway. Before, the class gave sizes only up to
  8 objects per file, and the planner made one random read per file for the rest. Files with many objects now
  shuffle a size and an mtime for each.

Considered and not built: keeping the OSD's listing and iterating only for attributes, which leaves the listing's
reads without read-ahead; and `fill_cache = false`, which would also keep index blocks out of the cache.
Omaps in the two older key formats go to the agent, because the lab can create only one of them to test with.

## The length of a call

A call occupies an OSD worker thread and the PG lock. Two runs each, with a client reading another pool:

| Limit | OSD + agent CPU per object | The other client's p99 latency |
|---|---|---|
| 25 ms | 19.6, 20.0 µs | 88, 52 ms |
| 10 ms (chosen) | 21.5, 23.8 µs | 19, 28 ms |
| 5 ms | 24.8, 24.9 µs | 14, 20 ms |
| librados path, one run | 104 µs | 31 ms |

On an overloaded host the deadline makes batches small: one run at load 134 cost 38 µs.

## Traps

- A primary that is still recovering lacks objects that RADOS lists. The class checks the PG's missing set. With that
  check disabled, the end-to-end test for this case fails.
- The rate limit counted a batch as one operation, which disabled it. Each call now pays for the previous batch:
  `--max-ops 50000` takes 22 s for these objects.
- Copying a new library over the loaded one crashed all four OSDs.
- `verify` took 18.3 s through librados. Batches of undecoded objects made it 2.9 s, with the same digest.

## Limits of a call, and the fallback

The class reads a PG's onodes and omaps from RocksDB in key order, and keeps no state. An OSD runs a private copy, so a change of the file has no effect until the next restart.
A call holds the PG's lock and one OSD thread. It ends after 4,096 objects or 8 MiB of metadata, or after 10 ms once
it has read 1,024 objects or 512 KiB. `--max-ops` counts each object of a batch as one operation.

| librados takes over if | For |
|---|---|
| The class is absent or not allowed, is from another source tree, or the OSD does not use BlueStore | that OSD |
| `ceph-osd` is an untested build; the OSD logs `class nsrebuild is disabled` | that OSD |
| The primary has not recovered all objects, the PG was split, RocksDB reports an error, or a reply is not the requested batch | the rest of the task |
| An object 0 has clones, or a dirfrag is above 8 MiB or not in the per-PG omap format of Ceph 16 | that object |

## Supporting another build of ceph-osd

The class uses private symbols and layouts of the OSD, so it checks the executable's GNU build id. The only tested
build is Debian 12's `16.2.15+ds-0+deb12u2` for amd64. To add one:

1. Read the member offsets and the layouts that `osd_internals.cc` and `rocksdb_cursor.cc` in `src/osd_class` name
   from `ceph-osd-dbg` (`ptype/o` in gdb), and add a row to `kTestedBuilds`.
2. Compare `src/bluestore/onode.cc` with that release's encodings of onode keys, onodes and omap keys.
3. Run `tests/run-e2e tests/e2e/test_scan_paths.py`. On Ceph 16 it fails while the class is disabled; on other
   releases it checks the fallback.
