# Which of an inode's records can be missing

## The problem

The rules asked one question, "is any journal incomplete?", and took both answers too far.

| Answer | The rules assumed | Counterexample |
|---|---|---|
| Yes | Any inode may have a lost update | An idle rank loses its journal. A file of another rank [grows into foreign bytes](bug-leftover-objects.md), or [counts as deleted](bug-live-file-called-deleted.md) |
| No | The newest surviving copy is current | Ranks trim at different times. The newer copy was trimmed into a dirfrag that is lost, and an older one survives in [another rank's journal](bug-outdated-journal-copy.md) |

Both need the same fact: which rank was the last authority of a dirfrag. Only that rank changes its entries, and an import journals every unstored one. So if that
rank's journal is complete, no change is missing from the journal and the dirfrag together. A copy in that journal is current, since a journal is trimmed from its start.

## Options

| Option | Result |
|---|---|
| The rank in the inode's number | That is the rank that created it. Rejected without code |
| `retained_frags`, the dirfrags that a journal has changed and not exported | It has no rank, and knows nothing of an unchanged dirfrag, which is the usual case. Rejected without code |
| Give every directory its rank in a stage | One more pass over all directories, for a question that few inodes raise. Rejected without code |
| **Walk up from the inode to the nearest boundary in the complete journals' subtree maps** | Chosen: `JournalAuthority` |

The walk accepts a link only if it is stored, or is in the journal of the subtree at which it ends. A directory that only a backtrace or another rank's replica places may have been
renamed into a lost subtree. Every doubt gives "not covered", which is the earlier behaviour after a journal loss.

A directory that is renamed across ranks leaves its open dirfrags with their authority, and no subtree map shows that until the next segment. The leader's event lists them, so
they now count as bounds. Without that, the walk would have called files of a lost rank covered.

**A regression,** found by a tester, a model, with `test_exported_nested_subtree.py`. The first version trusted each root that the events since the last subtree map had left. But an imported root merges into the subtree
above it and leaves with that, and a root's fragment can be exported alone. Live hard links of a lost rank were removed. Now a bound overrules a root of the same rank, and an export that follows an import or a directory's
rename makes that rank's other roots uncertain. Ordering the events along the walk would keep more of them, and was not built.

## Who asks

| Rule | Asks only if | Effect |
|---|---|---|
| Size | Bytes beyond the size would be foreign under complete journals | The size is final |
| Purged files | The objects look purged | A covered file is not purged |
| Expired purge items | An item names an inode that only a journal has | It deletes the inode, unless that journal is the authority's |
| Attributes | The dentry's dirfrag is lost | `attributes-uncertain`, unless the copy is the authority's |
| Hard links | More names survive than `nlink` counts | The links that no complete journal covers are removed |

The other rules still ask whether any journal is incomplete. Those about snapshots depend on several ranks' records for one inode, and were not converted.

## Cost

An ordinary append or rename causes no walk. One in `resolve-inodes` reads the evidence of each ancestor, with a cache of 256 directories, and the later stages read directory rows.
A row has about three more bytes. Five stages have a further side input. The time was not measured.

**Tests.** `JournalAuthorityTest` has a history on either side of each rule.
