# The shape of the pipeline

**Problem.** On 996 simulated hosts a recovery had about 60 barriers in one sequence. `scan_journals` took 18 s alone, with 9 tasks,
and `settle-names` 14 s, with about 2,500 reads per task from 900 OSDs. Stages declared no outputs, so nobody could tell which of them
were independent. Figures are simulated, with a data scale of 64, unless they are called measured.

## Declared datasets

A stage lists its outputs, and the engine fails a task that opens another one. The first table missed one output, which a header
wrote, and six unit tests failed on it at once. A graph scheduler that derives the order from the declarations was rejected: several
stages append to one dataset, and parameters flow between stages too. Explicit branches keep the driver a plain function.

## Journals

| Option | Result |
|---|---|
| One task per rank, with deeper readahead | Not built. A journal of the stand-in has 200 MB, which one core then receives and decodes before the scan may start. |
| One pass that finds the clients and emits the evidence | Not built. The end of the live entries, and without a header their start, depend on the whole stream. And the pass precedes the record of the PG versions, so a journal tool that ran in between would go unnoticed. |
| Scan first, and scan again the PGs that a late client has changed | Not built. It saves the listing of the metadata pool, 0.8 s on 296 hosts and only after the loss of a header. But the operator could no longer see the clients before they are blocklisted. |
| **Two passes over chunks; the second beside the scan** | Chosen. On 48 hosts, the journal stages outside the scan fell from 1.7 s to 0.6 s. On 296, the second pass ends 0.9 s after the scan starts. |

An entry repeats its offset, so a task can start anywhere. The first pass keeps, of each object, only the entries that can move the bounds of the
stream, and the driver runs the old sequential rule over those.

- **An xattr can imitate an entry.** A sequential parser skips it inside its real entry, but a task that starts in the middle accepts it. The
  driver sees that two chunks overlap, and repeats the pass with one chunk per log.
- **Probing can miss objects**, such as the leftovers of a forced reset. The second pass is therefore speculative. After the scan, the driver
  compares the listed objects and their versions with those that were read. If they differ it drops the branch, whose datasets then never
  become visible, and reads the logs again. The same comparison notices a journal that changed after the first pass.

## Name conflicts

A rename claims a name that is nearly always absent from the dirfrag, and the read only confirms that.

| Option | Result |
|---|---|
| Read on the host of the dirfrag's primary | Not built. It needs two more shuffles, to the host and back. |
| Shuffle all names by parent | Rejected in [planner-shuffles.md](planner-shuffles.md). |
| **A Bloom filter in each dirfrag's summary** | Chosen. 10 bits per name, for dirfrags of up to 512 keys. By itself it cut the stage's remote operations on 48 hosts from 98,900 to 43,500, and its time from 3.2 s to 2.2 s. The rest was mostly the old shuffle: on the grid, 100 hosts make 3,200. |

Each random history of the unit tests is recovered a second time with filters that match everything, and must give the same bytes.

## lost+found

Fusing `fill_lost_found` into `place_inodes` was the plan. It fails on two dependencies. The name `lost+found` may be taken or freed by the very changes that
`place_inodes` makes. And a bucket must be created exactly once, and only if it gets an entry. So the stage stays, but buckets are chosen by hash, and it has any number of
tasks. It runs beside the shuffle of the entry changes, and added 0.1 s to the chain on 296 hosts.

## Intact directories

`place_inodes` decoded the resolution of every directory to find that nothing changes. A separate dataset for the directories' resolutions would have given five
stages two readers. Instead, `pending_inodes` has the keys to place, and the resolutions are only joined.

## The later objects of a file

The proposal was to reduce them to one record per file in the merges. A scanner sees a random sample of a file's objects, and the first hop of the grid collects 1/25 of 640
hosts, which is 0.8 of a file's 19 objects. So nothing could be combined before the last hop, where the records are consumed anyway. What can be cut is
the record. Without a stat it costs 4.6 bytes, with the manifest's entry (measured on the synthetic store, 1 against 19 objects per file; sparser runs cost more). A stat adds
a time of 8 bytes that does not compress. So the scan omits the stat of a full object, unless the preflight finds the metadata pool empty: only a file without attributes needs it.

The preflight's constants are for many hosts, where the scan's output is written up to three times. They are derived, not fitted: one process on the synthetic store
wrote 88 bytes per inode against the estimate of 250, and 301 against 800 without the metadata pool; 3.2 billion files on 40 hosts had taken 184.

Left open: the objects of one inode are a vector of 88 bytes each, which is 23 MB at the default `max_file_size` and 2 GB for 100 TB.

## Deleted files under snapshots

A file that only snapshots have cost a read of each object's snap set, although its snapshot dentries have its sizes. Those reads are now made only if one of its directories
has lost entries. On 12 hosts with 10 snapshots (scale 16), `place_inodes` fell from 26 s and 460,000 reads to 2.5 s and 28,000, and `resolve_inodes` from 54,000 reads to 3,300.
The file cannot be dropped in `resolve_inodes`, which does not know whether its directory is damaged.

The latter gain comes from the scan marking later whiteouts. The first version believed every mark. A plan would then have depended on the scan path, because librados
finds only the whiteouts that it reads. A mark now counts only for a file without attributes, all of whose objects every path reads.

## Memory

With 3,000 journaled files of 60 KB xattrs, 8 threads and a limit of 256 MiB, `plan` peaked at 680 MiB (measured on real Ceph). Four batches were bounded by
a count: the deferred journal records, the waiting inodes and names, and the edits of `build_objects`. Bounding them by bytes gave 281 MiB. Releasing the freed
heap below 256 MiB too gave 262, and dropping two copies of each journal object in `plan_system_objects` 242 (one run each).

That does not settle it. With 17,000 such files in 100 directories, 32 threads and 1 GiB, `plan` still peaked at 1,397 MiB before the last of those changes, and was not
run again. A thread then has 24 MiB, while `build_objects` holds all 10 MB of one dirfrag's changed entries about four times. That cause is computed, not profiled. The
remedy is to build a dirfrag in parts, or to let one thread at a time exceed its share.

The misplaced entries of a directory were collected in a map. `resolve_inodes` now emits them as records, which the shuffle sorts by name.
