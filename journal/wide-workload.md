# The widened feature workload

Testers, all models, found a stopped recovery, a cut file and an exposure in 0.4.0 that no random workload had met. The `wide` seeds of `test_feature_workload.py` add what those histories needed. Each feature is drawn by itself.

| Feature | Adds |
|---|---|
| subvolume | `/r0` is one, so its hard-linked files have no realm |
| ACLs | Access ACLs with a named user |
| earlier crash | Before the history, a crash leaves the objects of files whose numbers are used again |
| directory swaps | A directory moves below its former subdirectory, above pinned ones. Then one dirfrag is stored |
| uneven trimming | Only some ranks flush before the crash, and most such seeds lose no journal |
| readers | A key that is restricted to `/r0` opens each file there, as root and as a user |
| use after damage | `restore-attributes --listing`, and a change of every inode. No snapshot may change, unless it does on a stock copy too |

## On 0.4.0

25 seeds between 462000 and 462100 ran, with only the check after damage, on Ceph 16. They were selected for their features.

| Bug | Seeds |
|---|---|
| [A cycle above a pin stops the recovery](bug-cycle-before-cut.md) | 462034 |
| [A file that was moved into a lost dirfrag goes to lost+found](bug-move-into-lost-dirfrag.md) | 462022, 462030 |
| [An intact file grows into another user's data](bug-leftover-objects.md) | 462003, 462005, 462010, 462015, 462029 |

## On the fixed code

139 new seeds between 463000 and 467100 ran on Ceph 16, on five successive builds. None ran on the last one. 118 passed. Most failures were classified from their messages, and their images were not repeated.

| Seeds | Failure | State |
|---|---|---|
| 463000, 465055; by their messages 463017, 463030, 465042 | [Leftover bytes](bug-leftover-objects.md) in a second recovery, or in another pool | Fixed |
| 463032, 463034, 466004 | A reported growth for root; a guessed snapshot entry below a root-only directory | The first is the oracle's, and corrected. An exception for the second was removed again, since a review found it too wide: open |
| 464068, 467049, 463012 | A finding for an inode that the MDS had deleted. 464068 also has the restriction of a removed link's snapshot | The oracle's, and not corrected |
| 466068 | A file with no object and only a clean journaled copy loses its stored link, with `link-removed` | Open |
| 464001 | `restore-attributes` takes a correct listing for another filesystem's | Open |
| 465067 | A file with lost attributes follows leftover data into another pool. It is root's | Open |
| 464022 | Later use changes a directory in a snapshot, on 6 of 6 recovered copies and on no stock copy, also without damage | Not diagnosed |
| 463001, 463038, 465000, 465014, 465041, 465056 | A missing snapshot entry, a snapshot's size after use, a `link-removed` without damage, a live directory in `lost+found/deleted`, scrub errors after use, a second recovery's changes | Not diagnosed |

The images of those seven were repeated on 0.4.0 and on `4e7748b7`, without the check of later use. Each fails on both, in the same check, so none is a regression. 465041's scrub errors named other files.

## Verdicts without damage

105 of those crashes and of further ordinary seeds had no earlier crash.

| Verdict | Count | Cause |
|---|---|---|
| No damage | 80 | |
| `data-uncertain` | 20 | Mostly an absent object 0 in a RADOS namespace, which a lost object leaves too. At least two are about a clone |
| Repairable | 2 | A missing backtrace. In 464094, the MDS had not written the first pool's copy, which equals its loss. 464024 was not examined |
| Damaged | 3 | Not diagnosed. 464091 and 467070 have a file without attributes in lost+found |

All 55 histories with an earlier crash are "Damaged". Its objects equal those of files whose creation a journal reset has discarded.
