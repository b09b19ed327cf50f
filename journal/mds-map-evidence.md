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
| Keep rank 0 read-only meanwhile, through an unreadable purge queue | Not built. It damages an object on purpose, and needs a restart of rank 0. |
| One rank at a time: raise `max_mds`, lower it once the rank is in, write the table when it has stopped | Chosen. A pin to a rank that is not below `max_mds` has no effect. |

Rank 0 has since become [read-only meanwhile](bug-interrupted-rank-registration.md), and `max_mds` is
[lowered 2 s later](bug-abort-of-registered-rank.md).

The remaining risk is a coordinator that dies between raising and lowering `max_mds` with no agent to take over, while
a client creates files in a directory pinned to that rank. The resumed command detects such an allocation and fails.

Strays that snapshots need move to rank 0 in the plan, as they do when an MDS stops a rank.
The new stray directories get the old versions, which stale backtraces still record.

Wrong guess: that `fs set max_mds` changes only that number. It also makes the filesystem joinable, so in the first
version of the test an MDS took rank 0 before `recover` ran.

## Pools

| Option | Result |
|---|---|
| Scan each pool that is tagged with the filesystem's name | The tag survives `fs rm`, so it may be that of an older filesystem, with the same inode numbers. It now gives a warning. |
| Keep such layouts, and scan nothing | A rename rewrites only the backtrace in the file's own pool, so rebuilt names would be stale, and sizes 0. |
| Refuse, naming `fs add_data_pool`, if a current layout or backtrace names the pool | Chosen. It costs a second scan if the warning is ignored. |

Ceph 18.2.7 refuses to add a pool that still has the tag, so the refusal also names the command that removes it.

A corrupt pool id must not force a foreign pool into the filesystem. So a pool of another application never counts,
nor does the layout of a file that has data in a scanned pool, or of an empty one whose backtrace contradicts it.

## Registering a missing rank

An MDS that is given a rank that the MDS map has never had takes all of that rank's inode numbers for free. Reopening
therefore starts and stops each such rank, and restores its inode table. Until then the header of rank 0's purge queue is one that
no MDS can decode, so rank 0 logs `force file system read-only`, and clients get EROFS. The job then writes the real header and
restarts rank 0. An MDS that reads the header late marks rank 0 damaged instead; the job releases it again, up to 20 times.
After an interruption, the filesystem stays read-only until `recover` is repeated.

Each such rank stays active for 2 s before it is stopped, because an MDS can abort if it receives the root inode from rank 0 while it stops.
The job refuses to begin while `allow_standby_replay` is set, because a monitor of Ceph 16 can fail at that stop.
