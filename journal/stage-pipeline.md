# The shape of the pipeline

**Problem.** A recovery is about 45 stages in one sequence, and each ends with a barrier. On 996 real hosts `settle-names` took 20 s, with about 2,500 reads per
task from 900 OSDs, `trace-paths` 53 s, and the journals 7.6 s with 9 tasks while every other host waited.

## What each change gains

Simulated: `simulate-hosts --hosts 200 --objects 40000000 --scale 64`, one run with each change disabled by itself.

| Change | Without; with |
|---|---|
| A Bloom filter of the names in each dirfrag's summary | `settle-names`: 2.2 s and 203,000 remote reads; 0.9 s and 12,800 |
| The ancestors' stage and the shuffle of the evidence run beside the journals; the system objects are planned beside the builder | `resolve-inodes` starts after 16.2 s; 14.3 s. It ends after 21.6 s; 20.7 s. The builder starts 1.3 s earlier |
| Agents contact their row and column during the scan | Within the noise of 0.3 s. The engine had this, but it depended on declared outputs, which the scan lacks, so it never ran |
| The path requests of a large directory are spread over their inodes' keys | `trace-paths`: 1.5 s; 1.6 s. **No gain at this size** |

The largest directory grows with the cluster, and on 996 simulated hosts an earlier planner's `trace-paths` fell from 14.7 s to 4.1 s with spread requests. That is why
they are kept. It has not been measured again at that size.

The plan's check, the move log and the routing of the changes also run side by side, as do the three summaries. Those were not measured apart.

## Name filters

A rename claims a name that is nearly always absent from the dirfrag, and the read only confirms that.

| Option | Result |
|---|---|
| Read on the host of the dirfrag's primary | Not built. It needs two more shuffles, to the host and back. |
| Shuffle all names by parent | Rejected in [planner-shuffles.md](planner-shuffles.md). |
| A Bloom filter | Chosen. 10 bits per name, for dirfrags of up to 512 keys. A larger dirfrag has none, since one read serves all of its names. |

A summary of an earlier job has no filter, and matches every name. `NSREBUILD_DISABLE_SHORTCUTS` ignores the filters and spreads no request.

## Spread requests

A backtrace or an audit record needs only its directory's path. After 32 requests for one directory, a task of `place-inodes` keeps the others under its own keys.
Whether a finding is one of ordinary replay can depend on the directory's fragments, which only the directory's task knows. Such a request is never spread. The emitter finds it by
evaluating the rule for both answers, so that no second list of those findings exists.

## Branches

| Option | Verdict |
|---|---|
| A scheduler that derives the order from declared inputs and outputs | Rejected: several stages append to one dataset, and parameters flow between stages too. |
| Explicit branches in the driver | Chosen, where a timeline showed a stage of few tasks beside an idle cluster. |
| The journals in chunks, beside the scan | Not built: torn tails, the legacy framing and diverged journals are read sequentially. |
| Paths from the directories' own backtraces, instead of lookups level by level | Not built. An earlier planner gained nothing from it until the largest directory was spread. `trace-paths` takes 1.8 s on 31 real hosts; its lookups grow with the host count. |

The system objects wait for the builder if a file is being truncated, because its journal entry is made from the built dentry.

## The stages

| Phase | Stage | Keyed by | Does |
|---|---|---|---|
| fence | `find_clients` | rank | Refuses if an MDS holds a rank, keeps the filesystem not joinable, and finds and blocklists the former clients. |
| scan | `scan` | placement hash | Reads every pool once, and emits evidence. File data is never read. See [scan paths](../docs/scan-paths.md). |
| | `scan_ancestors` | parent | Merges the ancestor chains of all backtraces into one claim per directory and location. |
| | `scan_gaps` | placement hash | Finds the hash ranges of lost PGs. It runs only for a data pool whose PGs have merged. |
| | `scan_journals` | rank | Reads the journals, purge queues and tables. |
| resolve | `resolve-inodes` | inode | Picks each inode's location, attributes and size. An intact file emits nothing further. |
| | `renumber-inodes` | inode | Separates inodes that have one number. It runs only if there are any. |
| | `check-objects` | inode | Tells lost objects from holes. It runs only if something suggests a loss. |
| | `require-parents` | parent | Finds the directories that exist only because something below them does. |
| | `verify-claims` | parent | If the journals are complete, checks the pool and age of backtraces that add entries to intact directories. |
| | `settle-names` | parent | Settles null dentries and collisions, reading only the contested keys. |
| | `settle-listed-names` | parent | Does the same for the deleted, renumbered or wrongly fragmented directories that are too large to sort in memory. |
| | `settle-deferred-names` | parent | Settles the names that depend on whether any directory has lost entries. |
| connect | `cut-cycles` | parent | Walks up from each edge that could close a cycle, and cuts the weakest edge of each. |
| | `list-displaced-files`, `check-purged-files` | inode | [Checks](../docs/architecture.md#the-check-of-the-plan) the decisions about files without data. Skipped if there are none. |
| | `place-inodes` | inode | Turns the decisions into entry changes, and counts hard links. Copies what [snapshots](../docs/snapshots.md) see of each changed dentry. |
| | `check-snapshots` | snapshot id | Names the incomplete snapshots. Skipped if there are no snapshots. |
| | `fill-lost-found` | | Assigns lost inodes to buckets. |
| | `infer-attributes` | directory | Reads below each directory with lost attributes, for its layout and owner. Skipped if neither can be inferred. |
| | `trace-paths` | directory | Looks up each changed directory's ancestors, for statistics, backtraces and audit records. |
| | `sum-statistics` | directory | Sums the changes of each subtree. |
| plan | `route-changes` | directory | Assigns the changes to fragments. |
| | `build-objects` | object | Encodes the planned bytes beside the prior ones. |
| | `check-dentries` | inode | Checks that those bytes leave each inode with one primary dentry. |
| | `check-snapshot-entries`, `release-changes`, `report-violations` | directory, object, snapshot id | Checks and corrects what those bytes add to each snapshot and remove from it. Skipped if there are no snapshots. |
| | `select_replicas`, `compare_replicas`, `report_replicas` | placement hash | Proves that [no other copy](../docs/preconditions.md#other-copies) of a changed object differs. Skipped without replicas. |
| check | `compare_objects` | placement hash | Proves that [no other program](../docs/publication.md#outside-writes) changed an object. Runs only for PGs that may have changed. |
| | `stat_objects` | placement hash | Waits for unfound data objects, before the scan. It runs only without ceph-mgr. |
