# Another filesystem's journal gave a private file to another user

**Found by** a tester, a model, with `test_known_unreported_journal_loss.py`.

**How it showed.** `cephfs-journal-tool journal import` accepted the export of another filesystem's rank 0. After `recover`, the data of `/alice/file` (0600) was `/bob/file` (0644), with no finding for the journal.

**Cause.** All filesystems count their inodes from the same number, and neither a journal's header nor its events name the filesystem.

**Fix.** The plan is refused if a journal's layouts name only other pools than the data pools, and one of its inodes has another btime than the stored one.
The message names the steps: reset that journal, import the right export if there is one, and restart the job.

**Rejected.**

| Option | Why not |
|---|---|
| Count the journal as lost | The signs are known only after its last event, so it would be read twice. The operator who imported the wrong file usually has the right one |
| The root's btime alone | `cephfs-data-scan init` and an earlier recovery recreate the root |
| The pools alone | A journal may have only the files of a pool that was removed since |

**Limit.** The journal of a filesystem with the same data pool is not recognized. [A later fix](bug-foreign-journal-without-copies.md) covers those without a layout or a stored copy.

**Cost.** Two comparisons for each journaled inode.

**Tests.** `test_journal_of_other_filesystem.py` follows both of the message's steps. `other_filesystem_journal_test.cc` has each sign by itself, which must not refuse.
