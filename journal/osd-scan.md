# Scanning inside the OSD

Through librados the scan cost 117 µs of CPU per object (82 in the OSD, 35 in the agent), nearly all of it per
operation. All figures are from real Ceph 16.2.15, 1,050,898 objects, 4 OSDs just restarted, on a loaded host.

## Options

1. **A listing filter that decodes, and a method that fetches its records.** The starting design; not built. A filter
   sees one xattr per listing, and the evidence needs three or four (`parent`, `layout`, `symlink`, the object info).
   Each fetch logs about 400 bytes. By the earlier measurements, three passes add up to 56 µs and 1.2 KB of log per
   object, before dirfrags. Records would also have to wait in the OSD between two operations.
2. **One stateless method that lists the PG and reads BlueStore.** Chosen. A filter needs private OSD symbols too, so
   both options are tied to a build id. First run: 23 µs in the OSD and 3 µs in the agent, and identical evidence.
3. **Iterating RocksDB's onode keys directly.** Not tried. The profile of option 2 is mostly the allocation, caching
   and eviction of onodes, so there is headroom, at the price of parsing BlueStore's own format.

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
