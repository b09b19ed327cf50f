# A rollback revives the updates that a journal reset has discarded

**Found by** a tester, a model, by reading the uses of an object's last writer after `bug-mtime-after-undo.md`.

**How it shows.** The history is that of `test_journal_leftovers_of_reset.py`, with a lost dentry in the same directory. The first job
gives the right tree. After `undo` or `--restart`, the next job reverts a chmod and a rename, and moves a newer file to lost+found.

**Cause.** `has_later_lower_version` (`src/scan/diverged_journal.cc`) accepts only a dirfrag whose last writer is an MDS. After the
rollback, that writer is nsrebuild.

**Fix.** A job stores the end offset and the newest stamp of the entries that it found discarded, and the next job discards the same
entries. `bug-mtime-after-undo.md` has the cost and what is still open.

**Considered and dropped, without code.** Restoring the dirfrag's last writer, or accepting any writer after a rollback. If the job's writes stay,
the dirfrag has versions that no MDS wrote, and those could discard valid entries.

**Test.** `test_journal_leftovers_after_undo.py`. It includes later entries of the same journal, which must still apply.
