# Paths without lookups level by level

**Problem.** Five stages walked up from directories, one lookup per level, in one table of all directories. On 996 real hosts
`trace_paths` took 53 s. In the simulation it made 2.2 million remote reads in 26 s; `sum_statistics` and `route_changes` took 24 s
more, and `cut_cycles` 5.5 s. A few thousand revised rows caused a merge of all ten million.

Figures are simulated at a data scale of 64, unless they are called real or synthetic. Each is one run.

## Options

The stand-in has 10 million directories, of which 3.2 million are walked from: 3,200 per host, each about 9 levels deep.

| Option | Counted beforehand, per host | Barriers | Simulated on 296 hosts, all on the grid shuffle |
|---|---|---|---|
| One lookup per level | Thousands of block reads, in 9 or more rounds per batch | 0 | `trace_paths`: 37,600 remote reads, 50 rounds, 1.4 s. `cut_cycles`: 3,900 reads, 36 rounds |
| Broadcast the upper tree | 36% of all directories have a subdirectory: 3.6 million rows to every host, and 360 million in production | 0 | 1.1 million rows, 30 MB. The run broadcast the other rows too, so its 14 s before `trace_paths` are only an upper bound |
| Joins, one level per stage | About 60 reads per level | One per level | 13 levels: 40,000 remote reads and 2.7 s, and a merge of 1.3 s, before a `trace_paths` of 0.8 s |
| Pointer jumping | As joins, in 4 to 7 stages. Each reply is a growing chain, and a top-level directory's key gets a request from each descendant at that distance | 4 to 7 | Not built: it saves at most half of the joins' barriers |
| **Hints from backtraces, and a broadcast of the exceptions** | The host's own rows, one read of 2 MB, and 15 to 60 other rows | 0 | **10,400 remote reads, nearly all of them the stage's inputs; 24 rounds, 1.0 s.** `cut_cycles`: 2,000 reads, 11 rounds |

The simulation flatters the first row: a scaled host looks up 77 other rows, and a real one 64 times as many, in the same number of
blocks. The count that carries over is the share of rows that are not the task's own: 22,800 for 16,800 walks without hints, and 905
with them. On the synthetic store, with the stand-in's ratios of damage and 204,000 directories, it is 251 for 65,250 walks.

The joins are kept for the case in which they win: see below.

## The design

A directory's own backtrace lists its ancestors, so its row keeps that list as a hint. Each entry of a hint is also a claim about
that ancestor, and `resolve_inodes` sees all claims about a directory. So it knows exactly whether any hint can be wrong about it.
Such rows go to `irregular_rows`, with those that later stages revise, and those whose properties matter below them: lost
attributes, a name encoding, a layout. Synthetic: 1.4% of the directories, at 14 compressed bytes each.

A walk follows the hint, and takes an ancestor's irregular row if there is one. Only if that row has another parent, or the hint
ends, does it read another regular row. Hints end after 1 KiB, so memory per directory is bounded, and depth 3,000 costs about 15 lookups.

- **The rows, not a Bloom filter.** A filter would be 20 times smaller, but each hit needs a lookup, and the hits near the root
  would send every host to one OSD. Exact rows also leave no false positive that could change a planned byte. Above 16 MiB the
  engine does not broadcast them, and they are looked up, all levels in one round.
- **Older versions.** A rewritten backtrace now has the hint's versions for regular ancestors. That adds no new claim: the directory's
  backtrace makes the same one, and no claim contradicts it. A directory that was renamed and renamed back is irregular, and gets its newest
  version, which a later recovery needs against the stale backtraces. A stock MDS scrubs these clean (real Ceph).
- **Cycles.** A cycle has a disputed member, or no member with a complete hint. In the second case its lowest inode has a parent that is
  not lower. Both tests are local to `resolve_inodes`, so the shuffle of every directory's depth is gone.
- **One barrier less.** `route_changes` waited for the statistics only to find the fragment of each directory's dentry. The directory knows it: the
  stored one, unless the plan writes the dentry, and then its parent tells it. The parent does not learn which of its leaves get new statistics, so it emits a
  `FragmentEdit` for each leaf that has a subdirectory. Sending the children's names instead would add half to the largest shuffle of this phase.

The cost on one machine is the hint, once in the evidence and once in the rows, which grew from 12 to 30 compressed bytes (synthetic).

## Results on 996 hosts

Seconds, and thousands of remote operations. Other changes to the engine came between the columns.

| Stage | Before | With the grid shuffle alone | With hints, and fused | With a broadcast, and a task per host | With spread requests |
|---|---|---|---|---|---|
| `require_parents` | | 1.9; 39 | 1.2; 20 | 0.6; 15 | 0.7; 16 |
| `cut_cycles` | 5.5 | 4.3; 131 | 1.1; 13 | 0.7; 11 | 1.2; 11 |
| `trace_paths` | 26.5; 2,159 | 11.1; 402 | 12.3; 381 | 14.7; 100 | 4.1; 103 |
| `sum_statistics` | 24.4 for both | 2.4; 82 | 2.7; 82 | 2.3; 44 | 2.2; 47 |
| `route_changes` | | 3.9; 208 | none | none | none |

The merges before these stages take 1.3 s more, and the broadcast 1.2 s: about 11 s in all. The last run charged the coordinator for encoding each of the broadcast's 32
identical copies, which took 6.9 s; the 1.2 s is from the run before it, which charged once, as the simulation now does. In the third column the scaled irregular rows
exceeded the engine's limit for a broadcast, then 8 MiB. They are about twice the real number, since the simulation keeps two directory renames per host.

**One directory set the time of `trace_paths`.** In the fourth column every host but one needed under 3 s. The largest directory has 2 million files, and about 300,000
of them are restored or renamed; the scaled one stands for twice that. An audit record or a backtrace needs only the directory's path, so after a task of `place_inodes` has written 32
requests for one directory, it keeps the others under its own keys. The directory's entry changes are still one key, which is what remains of that tail.

## With the metadata pool lost

No directory has a hint, and every row is irregular. Above a million such rows, `AncestorJoins` moves rows by joins: each range of 512
directories asks for its parents, an ancestor answers each range once and forwards the request, and this ends when fewer requests than 1 in 64 rows remain.
The answers only fill the walks' cache, so the plan cannot depend on them. `require_parents` forwards its requirements likewise; before, every task
repeated the records of every ancestor that it reached.

Hints from the files' backtraces were rejected: a scanner omits the upper links that it has written before, so they depend on how the work was split,
and with them the versions in the plan.

On the synthetic store, with half of all inodes directories (`synthetic --directory-percent 50 --lose-metadata-pool`):

| Files | Rebuilt directories | CPU per object | Written by the joins | State per inode |
|---|---|---|---|---|
| 2 million | 1.1 million | 64.9 µs | 69 MB | 394 bytes |
| 4 million | 2.2 million | 64.9 µs | 142 MB | 448 bytes, of which 42 are a merge of the audit log that the smaller run did not need |

The joins are 5% of the state. They were not timed against lookups at a size at which the table exceeds every cache.

## Long cycles and deep chains

One cut leaves a cycle of n directories n levels deep. Each rebuilt directory's backtrace, audit records and planned directory repeat its path, so the
output alone is quadratic, and above 10,000 levels the plan was refused. Truncating backtraces would leave the audit log quadratic. A cycle is now also cut at every
2,000th directory, which is beyond `PATH_MAX`. A chain that reaches the root is never cut, so its output stays quadratic.

Real Ceph 16, one overloaded machine. One file's backtrace is the only evidence of all directories. CPU seconds of `plan` and `publish`:

| | Cycle of 900 | 9,000 | 12,000 | Depth 300 | 3,000 |
|---|---|---|---|---|---|
| Before | 2.0 | not run | refused | 1.4 | 6.1 |
| After | 1.6 | 11.2 | 14.1 | 1.3 | 4.9 |

## Realms

With one snapshot anywhere, `place_inodes` loaded the realm of every directory. An inode that the plan does not change needs none, unless one of its
directories has lost entries, which one lookup in `realm_records` tells. For the others, the hints give all levels in one round.
Matching broadcast realm roots against the hints was rejected: what a snapshot shows depends on the `first` of every dentry on the path, which no
backtrace has. So a changed inode still reads its ancestors' rows if the filesystem has snapshots.

On 24 hosts at a scale of 4, with one snapshot and 1,000 renames, `place_inodes` fell from 2,700 to 2,100 remote reads and from 29 to 17 rounds. The table of
that size fits into the cache, so this understates the gain; no larger comparison was run.

## Wrong guesses

- **"A broadcast is free."** The coordinator read the hosts' runs one after another, and did so for three stages: 6 s on 296 hosts, outside any stage.
  It now reads them in one round, and only for `trace_paths`. The other two look up a few rows per host.
- **"Lookups are all that `trace_paths` waits for."** Without them it still took 12 s on 996 hosts. It had 647 tasks, so its joined inputs were remote,
  and each split read its inputs again. Correcting that saved three quarters of the reads and no time, because of the largest directory.
