# Files that were deleted in a lost journal

## Problem

A tester, a model, ran an incident on a site of 183,763 entries. 924 deleted files returned to their paths with their old
sizes and owners, and read as zeros, so workflow tasks looked finished. Each had `data-uncertain`, and the report listed them
as files with lost data. In a stress test, such a file also took the name of its live successor.

The unlink was only in the lost journal, and the purge queue had already dropped its item. The stale dentry was then the
newest record. Four earlier fixes each covered one route: a purge around an export, a purge after a peer's rename, an emptied
stray, and the `truncate_seq` of a whiteout.

## What the MDS leaves

From `StrayManager.cc` and `PurgeQueue.cc`, and confirmed on Ceph 16 by `test_purged_files.py`:

| The deleted file | Its objects |
|---|---|
| Is in no snapshot | None |
| Is in a snapshot, and has no `old_inodes` | Whiteouts |
| Has `old_inodes`, as after a hard link | Object 0 stays, and the first `object_size` bytes of the file are zeroed. The others are whiteouts |

None of these proves an unlink:

| Evidence | One history | Another history |
|---|---|---|
| Object 0 is a whiteout | The MDS purged the file | An administrator ran `rados rm` |
| Object 0 is empty, and has a clone | A link, a snapshot and both unlinks, in a lost journal | A snapshot, and a hole punched over the whole file |
| No object, a stored dentry, and a lost journal | The MDS purged the file | `ftruncate` sized a new file, and its dirfrag was stored before its backtrace. Or its PG was lost, and too little shows that |

In each second history, the file has no data either, apart from the later stripe units of a striped file's object 0.

## Options

| Option | Result |
|---|---|
| Keep the path, with `data-uncertain` | The state before. A program that reads the file sees no finding |
| Remove the file | Loses the attributes, and the snapshots' entries, in each second history |
| Keep the path, with size 0 | The task still looks finished, and the name is still taken |
| Decide by the object's last writer | A deep scrub or a repair tool replaces it. Rules of that kind [kept failing](name-collisions.md) |
| Move only files with whiteouts | Without snapshots, every purged file still returns as zeros |
| Move the file to `lost+found/deleted` | Chosen. Each name has a finding, whose detail gives the alternative |

The rule is `rules/files/purged_files.cc`. It runs in `check-objects`, the first stage that knows which PGs lost objects.
That stage precedes the name conflicts, in which such a file is the last candidate. The file does not count as unlinked
for the snapshot rules, so every snapshot that may have had it keeps an entry.

It gets the loss marker. Otherwise its new, empty object 0 would look emptied to the next recovery, which would take the
file from wherever the operator had put it.

## What stays at its path

- A file in a PG that is known to have lost objects, and one with any data left.
- A file with an empty object 0 and no clone. The MDS writes backtraces without a snapshot context, so it was never written.
- A truncated file with one link and no realm. The MDS would have purged it, not emptied it, and `truncate` down and up leaves the same object.
- A file without objects whose backtrace write a journal has pending, or whose dentry was never stored. No object need have
  existed. If the lost tail of that journal deleted it and its purge queue item is gone too, it returns as zeros. The detail of `data-uncertain` says so.
- An empty file or a symlink without a whiteout. It has nothing to read as zeros, and gets `possibly-deleted`.

A peer's journal is no such excuse: it keeps the backtrace write pending after the file has moved to the rank that purges it.

## Expired purge queue items

We took a file that a surviving journal part created, and the lost tail deleted, for undecidable. A reviewer found its item in `500.00000001`:
the queue advances `expire_pos`, and removes an object only once all of its 4 MiB have expired. The scan now reads those items too.

| Option | Result |
|---|---|
| Treat them as unexpired items | They outlive resets of the inode table, and would delete later inodes with the same number, also without any damage |
| Use them only after a journal loss, for a file with a size, no object, and a btime not after the item | Chosen. It goes to `lost+found/deleted`, also from a damaged PG |

## Wrong guesses

- The first version moved every file without objects unless its backtrace write was pending. That took files that only a
  journal had, and failed 5 of the simulations' seeds in the unit tests. It now needs a stored dentry.
- One of 2,000 further seeds still failed. The simulated MDS did not journal pending backtraces, which a real one does.
- Removing the name lowered the directory's count of found entries, and gave a false `entries-missing`. The name now counts as departed.

## A purged file after a peer's rename

This was found first, as a regression of [placing such files](bug-peer-rename-of-file.md). The rename was dated only against the
destination's stored fnode, whose mtime is 0 if the dirfrag is lost, and a rename that a later dirfrag refuted still applied
if nothing else claimed the name. Since then, the rename of a file that has lost the object with its backtrace is not followed, and
the mtimes of other candidates' backtraces date it too. That missed a file whose backtrace was still pending.

## Cost

One snap set read for each file with a size and no data, after a journal loss on a filesystem with snapshots. One record for
each name of a purged file. Neither was timed.

**Tests.** `test_purged_files.py`, whose four cases failed before, `test_peer_rename_of_purged_file.py`, `PurgeTraceTest`, `PurgedFileTest` and `ExpiredPurgeTest`.
