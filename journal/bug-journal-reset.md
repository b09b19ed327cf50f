# Updates that a stock journal reset has discarded were not reported, and can return (open)

**Found by** a tester, a model, and by reading the fix in `bug-leftovers-of-journal-reset.md`.

**How it shows.** After `cephfs-journal-tool journal reset`, a `chmod 600` is lost with no `journal-damaged`. If an MDS then runs, and a
second incident deletes the header and the live objects, a discarded `chmod 666` applies again.

**Cause.** A reset journal has no lost range. Without its header and its reset event, the leftovers are ordinary entries.

**Fix for the report.** A reset leaves the old objects in place. If a journal starts with a reset, the scan reads them, and reports the range of the
updates whose fnode version exceeds the stored one. A reset after `event recover_dentries`, or of a flushed journal, therefore gets no finding.
Neither does one whose event is trimmed, or after which an MDS has raised the versions.

**Cost.** One more pass over such a journal, and one read for each dirfrag that its old entries change.

**Still open: the return.** These histories leave the same entries and the same dirfrag:

1. A `chmod` is journaled, a reset discards it, and the journal then loses its header and its newer objects.
2. A `chmod` is journaled, the MDS crashes, and the journal loses its header.

The update applies, because a client was told that it had succeeded, and the journal gets `journal-damaged`.

**Tests.** `test_erased_journal_entries.py`, whose `leftovers` case is expected to fail.
