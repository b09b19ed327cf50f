# The summary and the report

## Problem

A model played an administrator on a generated genomics site: 184,000 entries, 16 users, 4 ranks and daily snapshots, on real Ceph 16.

| Case | What 0.3.0 said | The truth |
|---|---|---|
| A crash without damage | "changes 25137 objects", 4,492 findings to review | Replay would have done |
| Two journals and 84 dirfrags lost | "At least 62 entries are missing"; `/seq` was green in the report | 10,219 names were gone, among them four sequencer runs |
| The report | One page with everybody's names, four search boxes, 17,000 px on a phone | It could be sent to nobody |

All figures below are from that site on real Ceph 16.2.15, unless they say otherwise.

## The verdict

| Option | Result |
|---|---|
| A list of harmless codes | Wrong both ways: `dentry-restored` is replay if a journal wins, and damage if a backtrace does |
| Classify when the summary is printed | A pass over the audit log for each `status` |
| **Classify each record in `trace-paths`**, which sees all findings of an inode | One counter per code, and the bit is in the export |

The rule is a list of what replay explains; everything else is damage, since a false "no damage" makes the operator abandon the job. The first list came from reading the
rules, and was wrong for most crashes:

| Run | No damage | What the list had missed |
|---|---|---|
| The site | No | 12 files that clients had written after the MDS's early reply, and before the journal's flush; the stale backtrace of a promoted link |
| 30 random crashes | 12 | An object that has a backtrace and no fnode yet, which was also a false `fnode-corrupt`; holes of open files; an interrupted merge; emptied strays; a false `link-removed` |
| 30 new ones, after those changes | 16 | 8 had only absent objects that may be holes. 3 had a duplicate primary dentry or a stale backtrace that no journaled dentry explains, 2 an object that the MDS had leaked, and 1 a stale link in a deleted directory |
| 34 more, unchanged | 20 | 8 new files that start with a hole, 3 duplicate primaries, 2 links in deleted directories and 1 deleted file of a snapshot without any object |
| 30 new ones, with the first three rules below | 22 | 4 leaked backtraces, 2 stale ones, 2 such files of a snapshot. Pairs of runs shared a seed |
| 30 new ones, with the next two | 27 | 2 duplicate primaries in deleted directories, 1 such file |
| 30 new ones, with all five | 29 | A deleted file that was larger than its record, which now counts as replay too |
| 30 new ones, half of them with journal trimming | 25: 14 without trimming, and 11 with it | 3 such files of a snapshot, 1 with sparse files, and 1 with two missing backtraces. Each looks like a lost object, so no rule was added. 10 of the 25 name files with zeros as a doubt |

A nameless file counts as replay only if no journal or dirfrag has lost anything. These need that too, and keep their findings:

| Finding | Counts as no damage if | Why |
|---|---|---|
| `data-uncertain`, and the `snapshot-uncertain` that repeats it | Only object 0 is absent, a journal has its backtrace write pending, and no PG has lost an object | The journal explains the absence, and nothing tells it from any other hole |
| `link-removed` | Its directory is deleted | The MDS does not store the dirfrag of a removed directory again |
| `duplicate-primary` | A journal has removed the older name, or its directory is deleted | The rename's two ranks trim their journals separately |
| `leaked` | The file has no data | With data it can be a live file's only copy, after a journal reset |
| `backtrace-stale` | Always; the summary counts them | The MDS omits some backtrace writes, so a large filesystem would never get the verdict |

A deleted file that a snapshot has, with a size and no object, stays a doubt, with the verdict "No damage to the metadata". It was never written, or its clones are lost, and
no record explains it. A missing backtrace stays damage, since it looks like a lost object. About 1 crash in 20 has one of the two, and more with journal trimming.

A first version looked for the removed name in `trace-paths`, which would have made all evidence a side input of that stage. `resolve-inodes` has it already.

## The subtrees of a lost journal

| Option | Result |
|---|---|
| Pins alone | Misses the balancer's and the ephemeral subtrees. It would also name 4 pinned but empty directories that were never exported |
| The lost journal's own subtree map | Usually lost with it |
| **All that the complete journals do not claim** | Needs no surviving record of the lost rank. Pins and salvaged maps only choose among several lost ranks |

It named 15 subtrees, each with the rank of its pin. Of 10,589 names that differed from the replay of the undamaged crash, 10,459 were in those and after the start time.
The other 130 were hard links of lost dirfrags, in directories with `entries-uncertain`. The first screen had only counted that code, and now names those directories.
In a second run, all of 10,572 names were in the 15 subtrees and changed after the start time (10,368), or below a directory with `entries-uncertain` or `entries-missing` (204).

For the start time, the oldest nameless file is exact if files were created all the time, and too late on a quiet rank. The newest inode with a backtrace is a lower bound, since
the MDS writes that when it trims the segment. Files would give a tighter bound, but intact files take the planner's fast path; directories all pass the slow one. That was 8 s early
here. The mtimes of the inode table and the journal header say when a segment was trimmed, not how old the remaining ones are.

No stage was added: the driver reads two small datasets, and `fill-lost-found` emits the findings. `plan` took 20.7 to 22.1 s of CPU time in three runs, against 22.0 to 22.1 s before
(builds with `-O1`, alternately; the host was too loaded for wall times).

## Who sees a name

The file's owner was the obvious recipient, and is wrong: a path also shows its directories, and anyone can move or link a file into a private one. So a name goes to the owner of
its directory. The planner decides, because it has the chain of directories in hand, and because an exported log must suffice. No user's page of the site named anything in
another user's home, scratch or project directory.

## The page

It holds every finding, because "no match" must mean something. Rows are streamed into script elements of 2,000, so the command's memory is constant; the browser sorts them once.
The old search dropped leading components until something matched, which turned `/home/u03/scratch` into `/scratch`. It now answers for the path as typed, and offers the shorter one.

With 1,153,102 findings, the command took 17 to 26 s and the page a third of a second per search, on an overloaded host and without any index. So none was built.

## Hints

| Hint | On 7,158 live nameless files |
|---|---|
| The subtrees of the allocating rank, narrowed by pool | Always had the true path; a single subtree for 3,224 |
| The next lower inode with a backtrace | The same user's for 1,638 of 2,350. All 290 outside the fitting subtrees were wrong, so those are dropped |
| The next higher one | Never right: it is beyond the client's range of 1,000 numbers. Only the CSV and `explain` have it, for losses in the middle of a range |

Neighbors are read when the report is written. In the plan they would cost every recovery the reads, or depend on where tasks are split.

A rename into a quota gets EXDEV from the client, and `mv` then copies. A hard link and an unlink do not, and keep the inode.

## The start time of the work to redo

| What survives | The start time |
|---|---|
| The journal's header and first entries | The last entry before the first gap |
| Otherwise | The creation of the rank's newest directory that has a backtrace, or unknown |
| An older nameless file of that rank | Its mtime |

## The time of `explain`

On a job of 2 million objects with 75,000 audit records, 21 calls of `explain` took 0.13 to 0.33 s, including one at
depth 94 (real Ceph 16.2.15, 4 OSDs on tmpfs, on an overloaded 32-core host).
