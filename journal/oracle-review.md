# Findings that excused real losses

## Problem

The feature workload accepted a difference if a finding of a fitting code named it, and accepted that finding because of the
difference. A probe changed the tree of a correct recovery, added such a finding, and ran the checks. All six faults passed:

| Fault | Excuse |
|---|---|
| An intact file gets another owner and mode 0777 | Its own `attributes-lost` |
| A rebuilt file gets uid 1234 and mode 0777 | `attributes-lost` accepted any value |
| An intact snapshot loses an entry, or an entry gets another owner | Any `snapshot-incomplete` |
| A stored hard link is dropped | `link-count`, or `entries-uncertain` |

## Options

| Option | Result |
|---|---|
| Narrow each code's kinds of difference | Not tried. `snapshot-incomplete` must explain names, so a dropped entry would still pass. |
| A finding counts only if the damage destroyed some record of the inode | Not tried. A lost `chmod` would excuse a dropped name. |
| **A finding counts only if no surviving record has the expected name or value** | Chosen. The oracle has decoded those records anyway. |

Owners and modes are checked on the whole tree, and not on its differences. Most files of the workload are root's with mode 0644, so a
recovery that guessed that mode would show no difference. Of the first 25 histories, 7 had a snapshot entry with a guessed owner, and 4 a
purged file at its path.

`test_loss_checker.py` has the six faults, and falsifies each further rule.

## Where a surviving record proves nothing

The first version had none of these exceptions. Each but the first three was found as a false alarm.

| Record | Why |
|---|---|
| A hard link whose inode has no record or object | Nothing can be linked. |
| The dentry of a file that looks purged | It goes to `lost+found/deleted`. Without a whiteout, that needs a damaged journal. The previous inode of its name may then return, with a finding. |
| The attributes of an inferred snapshot entry, or of a directory whose copies differ in ownership after a journal loss | Only a result that is root's alone is accepted. |
| A journaled dentry at a name that the inode has left, if the rename's event is lost | The planner keeps `first` only for the newest journaled dentry, so it infers that snapshot entry. Only a result that is root's alone is accepted. |
| A realm that lacks the newest snapshot, after a journal loss | Its creation is pending in the snap table, and a lost entry may have committed it. |
| A clean journaled dentry of an inode without objects | It may be another rank's outdated replica. |
| The destination in a peer's rollback record | Its `first` is the source's. It allows the recorded owner, and requires no entry. |
| A later copy of an inode whose snapshot dentry is lost | It has the snapshot's size only by chance. |
| An open file's size and times in a snapshot | Its objects can be ahead. In seed 7017, the recovery had the client's 700 bytes, and replay had none. |

## Doubts

No check rejected a false `review` finding. A doubt cannot be required to match a difference, since the recovery cannot know that a lost
record was irrelevant. So it needs a cause: a damaged journal, damage to the inode or its directory, or one of five ambiguities of
complete records. After a journal loss, this rejects little. Without damage it is strict, and it found a PG that counted as damaged.

A first proposal was to fail on every `mtime-uncertain` and `snapshot-uncertain` without damage. Of 28 undamaged crashes, 23 had the first,
since the client is killed with open files.

## Later use

One stock run with a problem excused six recovered runs with it. Now each such stock run requires two more recurrences, so 6 of 6 against
1 of 6 counts. A problem that is equally likely on both copies counts with a probability of at most 0.7%.

A problem that recurs fewer than three times still does not count, and that is right for one seed. `recover` writes the same bytes in
each run, so such a problem depends on the MDS's timing, and two stock copies differed in 6 of 8 pairs. Only rates can show a fault of
ours there, so each seed's result lists these problems, and [a batch](random-workload.md) compares the first runs of both copies.

## Two excuses that are right

| Excuse | Two histories with the same records | What is still checked |
|---|---|---|
| `exclude_superseded_inodes`: a symlink or an empty file without objects may be absent | It was unlinked; or it was renamed, and every record of the new name is lost. In both, a dirfrag that was stored later lacks the old name. | That the dirfrag has the change follows from the MDS's versions, not from a rule of ours. The oracle also requires, from the records before the damage, that the inode had really left that name, and that the dirfrag lost no key. The new name needs a finding, or must be a lost name. |
| `exclude_probed_mtimes`: without damage, an open file may keep an earlier mtime than after replay | Object 0 was last written by the client, or for its backtrace; a write preceded `utime`, or followed it. | The mtime must be the recorded one or that of a write, and an ignored object with data needs `mtime-uncertain`. Replay itself is wrong in one history of each pair. |

## Open objections

A reviewer who had not written the oracle, a model, raised these. None lets a difference of the recovered tree pass.

| Where | What can pass | Proposed change |
|---|---|---|
| `Records.list_additional_violations` | No rule is checked for a snapshot entry that only the recovered copy has | Exempt it only if the crash's records have the same violation |
| `is_compared` | A seed in which both copies end in one error, so that later use is not compared | Draw another history |
| `Cluster.list_mds_problems` | After a recreated MDS map, any number of failed read-only starts, at any time | Accept them only before the end of the command that registers ranks |
