# What a successor plans from

A tester, a model, compared a replaced job with a resumed one: 22 of 208 damaged histories differed, with exposures and lost files. The successor scans a state that no MDS wrote:
part of a repair, the mounts' changes, and all of the old journals.

## Options

| Option | Verdict |
|---|---|
| Scan the state before the first job through its undo images, and apply the mounts' changes on top | Not built. A mount writes in place and keeps no prior values, and its log is cleared with each acknowledgment. A plan is a set of changes to the objects that it read, so the successor would need a three-way merge of dirfrags, statistics, link counts and the numbers of lost+found, and an overlay in all three scan paths. It is the only option that ends the kind. |
| Complete the first plan before the next scan | Rejected. The plan is right only with the same planner, options and evidence, and then nobody needs to replace the job. Each real reason (an upgrade, another option, `pg repair`, an outside write, damaged state) would still take the old path, with all of its bugs. The differential load would pass without testing that path. And `--restart`, the remedy for a plan that the operator distrusts, would publish that plan and reset the journals. |
| Roll back whatever no mount has shown, and pass on the rest by kind of evidence | Chosen. It applies whatever the reason for the replacement is. |

The differences had four causes. Each has one mechanism, which names no decision rule:

| Cause | Mechanism | Bug |
|---|---|---|
| A publication stopped in the middle of its writes | It is rolled back | [Unswitched writes](bug-unswitched-writes.md) |
| A subtree has only part of an inode's snapshot repair | The other part is inherited | [Snapshot repairs](bug-partial-snapshot-repair.md) |
| The repair removes a trace of damage | The conclusion is inherited: lost attributes, damaged PGs, purges | [Hidden damage](bug-damage-hidden-by-repair.md) |
| The journals still have the dentries that lost | Published dentries keep their names | [Old journals](bug-old-journal-after-replacement.md) |

## Result

With the four mechanisms, 3 of 36 new damaged histories still differed, on real Ceph 16. That sample cannot show an improvement on 22 of 208.

| Seed | Difference | State |
|---|---|---|
| 5003 | Inferred snapshot entries, after an unbegun move was inherited | The cause is fixed. The load's crashes vary, and the seed was not repeated |
| 5023 | A deleted, empty file returns inside a directory of `lost+found/deleted` | Fixed for an uncommitted directory. By reading, it remains in a committed one |
| 5034 | A purged, empty file keeps its name | Not reduced. The successor had no finding for it, so the two first jobs may have seen different whiteouts |

Treating every journal-only dentry of a published directory as obsolete would end 5023. It was rejected, because it would drop a symlink whose move to lost+found is unwritten.

[Later batches](bug-differences-of-successors.md) found further causes.

## Cost

The first job pays one write if a data pool has lost objects. A replacement reads the old plan up to three more times, and a few keys of each
dirfrag that gets a snapshot dentry; that was not timed. A rule that draws a new conclusion from a trace that the repair removes still needs a row in the third mechanism.

## Regressions that remain

A tester, a model, showed with `test_restored_dirfrag_after_replacement.py` and `test_undone_damage_after_replacement.py` that the successor also inherits conclusions which the first job
has not written. That matters if the operator restores the lost objects after a mount has written. The fixes stay, because the bugs that they end need only a replacement. The untried correction is
to inherit a conclusion only for directories that the first job may have written. All four cases have expected failures.
