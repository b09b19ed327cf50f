# Ranks and pools that the MDS map lacks

## Problem

Ceph's procedure for a lost monitor store ends with `fs new --force --recover`, whose MDS map has rank 0 and one data
pool. Release 0.1.0 believed that map. On Ceph 16.2.15 it ignored rank 1's journal, and rewrote the layouts of a
second pool's files, which then read as zeros. It also left a stopped rank's lost session map unrepaired.

## Finding the ranks

| Option | Result |
|---|---|
| The scan's listing | Complete, but the clients in the session maps must be blocklisted before the scan. |
| Probe 19 object names per rank, until 4 consecutive ranks have none | Chosen: one batch of 76 reads on a correct map. |

A rank that has lost all of its objects has no journal to read. Its inode numbers still reveal it.

## Keeping the inode table

Repairing the table is not enough. An MDS that gets a rank that is neither in nor stopped *creates* it, with a full
free list and empty stray directories. We found no monitor command that adds a rank to the map.

| Option | Result |
|---|---|
| Warn not to raise `max_mds` | Loses data under defaults. |
| Create all ranks, `fs fail`, write the tables | Not built. Pins take effect while the tables are wrong, and a frozen coordinator could send `fs fail` late. |
| Keep rank 0 read-only meanwhile, through an unreadable purge queue | Added later: see below. |
| One rank at a time: raise `max_mds`, lower it once the rank is in, write the table when it has stopped | Chosen. A pin to a rank that is not below `max_mds` has no effect. |

That left a coordinator that dies between raising and lowering `max_mds`, while a client creates files in a directory
pinned to that rank. The resumed command detected the allocation, but the old files were already overwritten. No monitor
command expires, so the protection has to be a state that holds with no process alive:

| Option | Result |
|---|---|
| `refuse_client_session` | Ceph 16 lacks it. |
| `required_client_features` | Not tried. As far as we know, the monitors accept only features that libcephfs has. |
| A quota on the root | Not tried. Only clients enforce it, and removing it needs a client. |
| An undecodable header of rank 0's purge queue | Chosen. The MDS starts read-only, and then exports no subtree. |

On Ceph 16.2.15 a read-only rank 0 let rank 1 start and stop (2.4 s), rank 1 got no subtree although a directory was pinned to
it, and `open` failed with EROFS. Restoring the header and failing the daemon took another 2.8 s. The header is part of the
plan, so `undo` restores it, and it also protects an operator who opens a `--keep-offline` repair by hand. `mds fail` names
the daemon's global id; a late `fs fail` would stop a filesystem in service. With `mds_action_on_write_error = 0` the MDS may
not become read-only, so the check for allocations stays.

Wrong guess: "an undecodable header always makes the rank read-only." It does only if the MDS has read the header before it waits
for the purge queue, after loading its tables. Otherwise the waiter gets EINVAL, and the MDS marks rank 0 damaged. That showed once in
about 200 runs, and at once with `debug_mds = 10`. A header that fails later, when the queue is consumed, would leave the rank writable
for a moment. So `recover` keeps the header, and releases the rank again, up to 20 times.

Strays that snapshots need move to rank 0 in the plan, as they do when an MDS stops a rank.
The new stray directories get the old versions, which stale backtraces still record.

Wrong guess: that `fs set max_mds` changes only that number. It also makes the filesystem joinable, so in the first
version of the test an MDS took rank 0 before `recover` ran.

Wrong guess: that EPERM from a monitor means a missing capability. That is EACCES, except for a grant's `fsname`. Ceph 20
answers `fs set max_mds` with EPERM while any MDS of the cluster has a health warning, unless it is confirmed, and by then
the filesystem was open. Backports to 18 and 19 were proposed, so the confirmation is sent to every release: `fs set` has that
argument on 16 too. The monitor checks it before it parses the value, so an invalid value probes for both refusals before any MDS
starts. If a later change is still refused, the coordinator fails the filesystem, at the price of a new scan. Clearing
`joinable` would not do: the active ranks go on serving.

## Pools

| Option | Result |
|---|---|
| Scan each pool that is tagged with the filesystem's name | The tag survives `fs rm`, so it may be that of an older filesystem, with the same inode numbers. It now gives a warning. |
| Keep such layouts, and scan nothing | A rename rewrites only the backtrace in the file's own pool, so rebuilt names would be stale, and sizes 0. |
| Refuse, naming `fs add_data_pool`, if a current layout or backtrace names the pool | Chosen. It costs a second scan if the warning is ignored. |

Ceph 18.2.7 refuses to add a pool that still has the tag, so the refusal also names the command that removes it.

A corrupt pool id must not force a foreign pool into the filesystem. So a pool of another application never counts,
nor does the layout of a file that has data in a scanned pool, or of an empty one whose backtrace contradicts it.
