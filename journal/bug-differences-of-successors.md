# Differences between a successor and a resumed job

**Found by** a developer, a model, with `test_replacement_equivalence.py` on real Ceph 16. 11 of 198 histories differed at 1cb171a8, and a tester had one more, seed 880005.
With most of the fixes below, 4 of 144 new ones did, of which one is fixed since. Those samples cannot show an improvement.

## Fixed

Each difference repeated on its crash image, and no longer does.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 61064, 61118 | Purged files kept their names, with a false `data-uncertain` | A job without damaged PGs stored no ranges, so its successor took it for one of 0.4.0, and doubted the PG of each object that its plan recreated | A job that has checked absent objects stores the ranges, even if there are none |
| 61054 | A directory had an older mtime | Its newest mtime was only in a fnode that `publish --subtree` replaced. The inode gets it with the statistics, which were not written | A rewritten leaf keeps that mtime |
| 61036 | A deleted directory vanished from lost+found and from a snapshot | Only a file's backtrace showed it, which the first job had replaced. The successor kept it deleted, and found nothing that needed it | A deleted directory that the first job has linked counts as a required parent |
| 63002, and the rest of 61036 | A snapshot lost the files of a deleted directory | The successor keeps such a directory deleted until it is committed, and so took it for purged, which no snapshot includes | A directory that a replaced job has rebuilt keeps its realm |
| None: a history made for seed 880005 | Only the successor restored a moved directory in an earlier snapshot, where it had been | A directory whose new `first` is inferred got no inferred dentry at all. The successor read that `first` as recorded | The recorded `first` of a surviving copy dates the earlier snapshots in the first job too |

**Wrong guess.** That the mount's new object had taken a small pool over the threshold for empty PGs. The difference stayed with a `mkdir` as the write.

**Cost,** counted from the code. One write for a job in which some object is absent and no PG is damaged. One for a directory that loses such a fragment and has no other change.

**Tests.** `test_doubt_about_one_file_does_not_mark_its_pg_as_damaged`, `PublishedSubtreeTest`, and `test_successor_differences.py`.

## Not the replacement's

In seeds 61157 and 61196, the OSDs trimmed the clones of removed snapshots between the two scans, so the evidence of a purge differed. The first passes on its image after a wait for
the trimming. The second passed when repeated, and a listed object that nobody had removed vanished during that run. Later batches set `nosnaptrim`.

## Open

| Seeds | Difference | State |
|---|---|---|
| 61147 | An empty directory is absent from lost+found | The first job has replaced the only backtrace or record that showed it, and has not linked it. Requiring it as a parent, the fix for 61036, needs a claim that the successor no longer has. Inheriting each such planned dentry would also bring back one that a restored journal deletes. It has an expected failure |
| 63021, and by its findings 61117 | A snapshot has an inferred name that the resumed job omits. The directory has `snapshot-entries-lost`, or the name `snapshot-entry-inferred` | A directory's inferred snapshot dentry does not make it visible to the job that infers it, so only the successor infers the names below it. A small history shows that, as an expected failure; the seeds were not reduced |
| 880005 | A snapshot has a directory at a further path, for root only, where it never was | The successor infers again, from a `first` and a realm that the first job has written. The last fix above was made for it, and did not change it. Three small histories gave no difference, so only the crash image shows it |

These came last, and were neither repeated nor reduced, so they have no test:

| Seed | Difference in the successor |
|---|---|
| 61100, 61153 | By their findings, those of 61064 and 61147 |
| 61132 | A file in `lost+found/deleted` regains a journaled hard link |
| 62031 | A purged file returns in `lost+found/deleted` |
| 62035 | An empty file of a deleted directory is in `lost+found/unlinked` instead |

In seed 61151, the mount answered EIO for the load's own directory, whose dirfrag was damaged, so nothing was compared.

A prototype for the second row gave a directory's realm a `kBacktrace` link for each older backtrace claim, from `oldest_snap` to its `first`. The small history then passed, as did the unit tests of snapshots and random histories.
It changes the realm of every moved directory below a lost dirfrag, and no damaged feature history has run with it, so it is not in the product.

The untried fix for the third row is to infer nothing for an inode whose primary dentry the first job has written. It would need to know which dirfrags were already lost then: a later loss must still be repaired.

The load is not in CI. Its crashes vary, so one of these causes would fail it now and then.
