# A newer backtrace that may not record a rename

A backtrace with a higher version than the dentry normally shows a rename whose record is lost. But an MDS also writes the backtrace of a
snapshot's inode, and a flipped bit can give a directory's entry to another. Each rule that told these apart had a counterexample, and
the second entry below is a regression of the first. Both outcomes had the severity `repaired`, and one omitted the losing claim.

| Option | Result |
|---|---|
| Refine the rules further | The histories below leave the same evidence |
| Always keep the dentry | After a journal loss, no file that is younger than a snapshot would follow its rename |
| Put the inode into lost+found | The same files would all be there, although nearly all are ordinary renames |
| Keep the rules, and report the other name | `location-uncertain` for a file, the detail of `descendant-override` for a directory. Not enough: see below |
| Keep a file's dentry whenever the journals are complete | After a rollback of the metadata pool, no file that is younger than a snapshot would follow its rename |
| **Also require a lower version of the named dirfrag** | Chosen for complete journals. A lost dirfrag, key or fnode shows no rollback, so the dentry stays |

The inode keeps its owner and mode, and has the protection of the directories above the chosen name. We first took that for safe, since a file
did have either name. A reviewer, a model, showed otherwise with complete journals and one lost dirfrag: a file left its intact dentry in a
directory of mode 0700, and another user read what was written after the move. Our test had equal modes, so it could not see that.

After a journal loss the backtrace still wins, which had the same exposure. So the file [loses its group and other bits](shared-inode-numbers.md) if
further users can reach it there. We first left that open, because a file that its owner has moved from a private directory to a project leaves the
same evidence. But a `chmod` undoes the restriction, from the mode in the finding, and nothing undoes a disclosure.

A directory with `descendant-override` at first kept its mode, which exposed its whole subtree. It now loses the same bits, by the same comparison.

| Option for a directory | Result |
|---|---|
| Keep the dentry, as `--prefer-dentries` does | Reverts each lost rename of a directory whose own backtrace was not yet written |
| Restrict each directory that a backtrace moves | A directory's own backtrace is never a snapshot's, so that move is not in doubt |
| **Restrict it with `descendant-override`, if further users can reach it** | One `chmod` for each such directory. Nothing below it changes |

Its owner keeps access, even if a directory above the dentry had excluded that owner.

**Cost.** `location-uncertain` also appears without damage, if a failover has written the backtrace of a snapshot that was removed since. After
a journal loss, each file whose dentry follows a snapshot gets it if only its backtrace has a rename.

**Found in review.** The first version also reported a backtrace that precedes the file's creation, which is no alternative:
`BacktraceFromBeforeTheFilesCreationIsNoAlternative`.

## The backtrace of a snapshot's inode outlives its dentry

**Found by** a tester, a model, who looked for stale backtraces in histories with complete journals.

**How it shows.** A file gets its name by a rename, a snapshot is taken, the file is moved to another directory, and the MDS fails over.

- If the file was open and the snapshot is removed, an undamaged `recover` moves the file back, where it can evict a newer file. If the former
  directory is removed, it goes to `lost+found/leaked`.
- If the former dirfrag is lost, an open file moves back too, with no finding to review. A closed one became root's, which is
  [fixed](shared-inode-numbers.md).

**Cause.** After replay, the MDS writes the backtrace of the snapshot's inode. That of an open file has a later version of the source dirfrag: 32 against
the head's 9. [The rule for it](bug-backtrace-of-snapshot-inode.md) and `emit_unconfirmed_backtrace` recognize it only by the snapshot dentry.

**Fix.** With complete journals, the backtrace of a file whose dentry follows some snapshot decides nothing if its directory supersedes it: the
directory is removed, or its dirfrag is lost or is stored at that version or later. A rolled-back directory has a lower version, so there the
backtrace still wins. A purged directory leaves as little as one that was created after a backup, so the same test is applied to its own link.
An older dentry of the former name, in a journal or in a removed directory, no longer counts as confirming the backtrace.

**Rejected.** Requiring an `oldest_snap`: the event of a rename lacks it. Reading only the stored dirfrags: they cannot tell a lost directory from
one whose `rmdir` is only journaled.

**Cost.** One lookup in the evidence for each directory that such a backtrace names; not measured. If an MDS has served a rolled-back pool until the
directory reached that version, the file stays where that MDS served it.

**Undecidable,** because two histories leave an intact dentry and a newer backtrace that no dentry confirms:

| Damage | The dentry is right | The dentry is outdated |
|---|---|---|
| The dirfrag that the backtrace names is lost | The history above | The file was moved there, and its old dirfrag is rolled back (the dentry stays), or its removal was in a lost journal (the backtrace wins) |
| A journal is lost, and the snapshot is removed | The history above | Lost entries of another rank moved the file there, and on. This case has `possibly-deleted` |

**Tests.** `RemovedSnapshotBacktraceTest`, of which four cases failed before, and `test_backtrace_of_removed_snapshot.py`. Which
backtrace the MDS writes last varies, so its test of access writes the snapshot's itself.

## A moved and lost directory counts as purged

**Found by** a tester, a model, who tested [a fix](#the-backtrace-of-a-snapshots-inode-outlives-its-dentry). That fix introduced it.

**Steps.** After any snapshot, a file moves into a directory, which then moves too. That directory's dentry and dirfrag are lost, and the file's
former dirfrag is rolled back. The file stays at its outdated dentry, with only `backtrace-stale`.

**Cause.** `SupersededLinkFinder::is_superseded` finds the directory's former parent intact and newer, and concludes that it was purged.

**Two histories.** By reading, both leave a stored dentry in a rolled-back dirfrag, a newer backtrace below a directory without objects, that
directory's intact former parent, and a lost dirfrag that counted a subdirectory:

1. The steps above. The dentry is outdated.
2. The file was moved out of that directory after a snapshot, an MDS failed over, and the snapshot and the directory were removed. The rollback and the
   loss concern other entries. The dentry is right.

**Rejected without code.** Letting the backtrace win if the dentry's dirfrag is older than its inode's `dirstat`. The second history would then lose
its right path after one damaged dirfrag. The first would not get its right path either, since no record has the directory's new name.
Also requiring a lost dirfrag would narrow that, but `resolve_inodes` finds those in the same stage that needs the answer.

**Result.** `location-uncertain` names the backtrace's location. The earlier fix stays, because its bug moved files without any damage, whereas this one needs three damaged dirfrags.

**Test.** `test_backtrace_below_moved_directory.py`.

## A damaged ancestor entry moves an intact inode

**Found by** a tester, a model, with one random bit flip in each of 480 backtraces, on two ranks and an erasure-coded pool.
Inodes whose dentry and own backtrace were intact went to `lost+found/name-collision`, once a top-level directory, or lost the
last bytes of their name. The journals were complete. Each case had the finding `descendant-override`.

**Cause.** A flipped parent number gives the next entry's name and version to another inode. `resolve_location` lets that claim
win, even for a regular file, which has no descendants. The inode then loses the name to its real holder, and does not return to
its own dentry. A flipped name length shifts the name's last byte into the version, and the decoder accepts the spare byte at the
end of the entry.

**Fix.** Descendants' claims about an inode whose attributes are a file's are ignored. An entry of encoding version 2 with spare bytes makes
the backtrace corrupt.

**Cost.** Such a backtrace no longer names its own inode either.

**A flipped number that is another directory's.** The claim looks like that of a rename which a rollback of the metadata pool has undone.
Before a descendant overrules the MDS's records, the planner now reads the holder of the claimed name, and its dentry for the backtrace's
next lower inode. If that entry's version lies between the dentry's `backtrace_version` and `version`, the inode was in that directory when
the backtrace was written, so the claim is ignored. This costs up to 50 reads for each such claim. A dentry that is lost or older than the
backtrace proves nothing, and the newest version wins with `descendant-override`.

**Undecidable.** If the dirfrag of `/bob` is lost, these histories leave the same claims for `/alice/thesis`:

1. The backtrace of `/bob/results/table` has the number of `thesis` by a flipped bit.
2. `table` was moved into `thesis`, which was renamed to `/bob/results`. The metadata pool was then rolled back.

A search of all dirfrags for a dentry of `table` at the backtrace's version could separate them, unless that dentry is lost too. It needs another
planner stage, and was not built. In the first history, `thesis` goes to `lost+found/name-collision`. Its last known path used to be
`/bob/results`, where its owner would never look. It is now that of the overruled dentry, which `descendant-override` also names.

**Tests.** `test_damaged_ancestor_entry.py`, and `AncestorNumberTest`.
