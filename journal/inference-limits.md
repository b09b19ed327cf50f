# When a damage rule may override the newest version

**Problem.** Version 0.2.0 added rules for rare histories. Two of them gave wrong trees for common ones that 0.1.0 had
recovered correctly: a directory that was renamed and renamed back kept its temporary name, and a file read as zeros after
`cephfs-data-scan`. Each rule had been tested on the history that it was written for, and on no similar one.

**Decision.** A damage rule runs only where something is shown to be missing, and overrides the newest version only on positive
evidence. Otherwise the newest version stays, with a finding. Each rule was asked two questions: what shows the loss, and
which other history leaves the same records. `tests/unit/planner/inference_limit_test.cc` has those histories.

## The rules for locations, existence, names, hard links and fragments

| Rule | What shows a loss | Evidence against the newest version | Result of the review |
|---|---|---|---|
| A descendant's backtrace at a stale version moves a directory | Several ranks and an incomplete journal | None: a rename and a rename back leave the same claims | **Deleted.** It is only reported |
| A peer rank's journal moves a directory | The leader's journal is incomplete | A committed rename that starts at the winning location | **Narrowed.** It is only reported if the inode changed at that location later |
| Two dentries of one number with different types | None needed | No call changes a type | **Narrowed** to dentries that an MDS wrote |
| The same with different btimes | None needed | Weak: a client can set btime | **Narrowed**, see below |
| A file's and a directory's backtrace with one number | None needed | They are in different pools | Kept |
| A name that a newer, complete dirfrag lacks is `leaked` | Nothing may be lost | That dirfrag | Kept |
| It is kept as `possibly-deleted` | An incomplete journal or dirfrag | It overrides nothing | **Corrected.** A purged directory counted as a lost dirfrag |
| It is kept if an older dentry survives at another name | That dentry, which no journal cancels | It overrides nothing | Kept |
| A journaled dentry cancels an older hard link | None needed | Replay does the same | Kept |
| A null dentry cancels a stored hard link despite its fnode's version | The fnode counts fewer entries than there are | That count, and complete journals | **Narrowed** from any fragment of the directory to the one with the link |
| A journaled hard link in a purged directory is dropped | Nothing may be lost | An ancestor's deletion | Kept. It now also sees an ancestor that is still a stray |
| A stale dentry of an inode without objects is removed | Nothing may be lost | A later null dentry or dirfrag | Kept |
| Journaled hard links keep a directory that only journals know | A newer dirfrag lacks it | It overrides nothing: the directory goes to lost+found | Kept |
| A journaled hard link to a lost inode | An incomplete journal | It only reports | Kept |
| `links-lost` and `unlinked` instead of `deleted` | `nlink` exceeds the names | It only chooses the reason in lost+found | Kept |
| A directory with a snapshot exists | The snap table lists the snapshot | The MDS refuses to remove such a directory | Kept |
| A promoted link's version | None needed | It only raises the new version | Kept |
| An fnode's mtime becomes the directory's | None needed | The MDS gathers it in the same way | Kept |
| `entries-missing` | A count exceeds the entries | It only reports | Kept |
| A journal that ends inside an entry is incomplete | The entry ends inside an object, where no crash tears it | It only enables other rules | Kept. A cut at an entry boundary beyond `write_pos` leaves no trace |

## Stale versions in descendants' backtraces

The rule moved a directory if a descendant's claim was at least as new as the directory's own backtrace. `mv run run.tmp`, a flush
of one new child, and `mv` back meet that condition with no peer involved, since the lost journal held the backtrace write.

| Option | Result |
|---|---|
| Require that a peer wrote the claim | A backtrace does not name its writer, and an inode number names only the rank that created it |
| Require two names at one version | That proves a peer's rename, but not that it was the last |
| Only report | Chosen |

The end-to-end test of the deleted rule passes unchanged. Its peer's claim has version 31 against the dentry's 28, so on a real
MDS the rule had never been what decided. Only a unit test had reached it.

## Renames in a peer's journal

Looking for the same fault here found it on a real MDS. A rank stops being a peer when its subtree is exported, so its journal has
the rename and not the rename back. No version orders the two records, but a rename sets ctime. A copy at the source whose ctime is
later than the peer's event therefore stays. The times are from a client's and an MDS's clock, so the case is reported.

## btime

`cephfs-data-scan` injects dentries with btime 0 and the size of the objects. Such a copy counted as a second, larger inode, and
took the objects from the real one. The first fix ignored a btime of 0, and left two cases: Ceph 16 injects a symlink as a
regular file, and an injected copy that sorted first hid two real inodes.

A client that preserves creation times sets btime back. With a lost rename, the later copy then looks like an earlier inode, and
the stale name got the data or the entries.

| Option | Result |
|---|---|
| Delete the comparison | After a reset of the inode table, two users' directories merge |
| Require that one inode was born after the other's last change | Misses every earlier inode that is still in use |
| Take for one inode only what such a client leaves | Chosen: an incomplete journal, and an earlier btime at a higher version and no earlier ctime |

An earlier inode that was changed last can meet that condition too. So the case is reported, and directories of two owners are never merged.
A btime that a client moved forward is still taken for a second inode. The newest copy then keeps the objects unless it is smaller.

## Purged directories

An export passes a dirty null dentry to another rank, so the dentry of a purged directory can stay stored. Its missing dirfrag counted as
damage, and one such directory made every leaked file of the filesystem return. Only `settle-names` shows that the directory is
deleted, and that stage needed the answer.

| Option | Result |
|---|---|
| Ignore a directory whose dentry has a null dentry | A renamed directory has one too, and its dirfrag may really be lost |
| Keep the name, and revoke it when inodes are placed | Weaker claims to that name and the cycle check would have seen the wrong result |
| Defer the names that depend on the answer to a second stage | Chosen. It runs only if the journals are complete and such a name exists |

## Leaked objects of a journaled inode

A newer dirfrag that lacks a name overruled a claim of only a journal, or of only a backtrace. With both, a deleted file returned
without any damage: one rank's journal keeps an inode that another rank has unlinked, and the MDS sometimes leaves its object.

| Option | Result |
|---|---|
| Treat a journaled file like a backtrace | Misses a backtrace that is newer than the journal, a stale dentry at an earlier name, and the journaled parent of a leaked file. It also misdates unfinished moves and peers' renames |
| The same for all inodes, with exceptions for those two | Still misses the newer backtrace and the parent |
| Ask of each winning claim whether its dirfrag's version dates it | Chosen: `AbsenceProof` replaces two flags |

It also ended a false `possibly-deleted`: the stray of a stopped rank was compared with the stray directory of rank 0, to which the plan moves it.
`tests/unit/planner/removed_file_test.cc` has the histories.

## Attributes that `cephfs-data-scan` has injected

They looked like surviving attributes, so a file that had lost its owner had no finding. Such an inode has no btime, `change_attr` 0 and
`backtrace_version` 1. No btime alone is not enough: inodes from before Ceph 11 have none either.

| Option | Result |
|---|---|
| Treat them as lost, and rebuild them | An injected directory has mode 0755, and may have been in service for years. Mode 0700 would lock its users out |
| Write a btime, so that they are reported once | Changes a filesystem without damage |
| Report them in each recovery, and keep them | Chosen. `--infer-owners` skips them too |
