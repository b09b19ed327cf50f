# Updates that a stock journal reset has discarded are not reported, and can return (open)

**Found by** a tester, a model, and by reading the fix in `bug-leftovers-of-journal-reset.md`.

**How it shows.** After `cephfs-journal-tool journal reset`, a `chmod 600` is lost with no `journal-damaged`. If an MDS then runs, and a
second incident deletes the header and the live objects, a discarded `chmod 666` applies again.

**Cause.** A reset journal has no lost range. Without its header and its reset event, the leftovers are ordinary entries.

**Not fixed; no code was tried.** A reset after `event recover_dentries`, or of a flushed journal, loses nothing and leaves the same header
and event, so a `lost` finding for each reset would be false there. For the second case, a crash just after the `chmod` whose journal loses
only its header leaves the same entries and the same dirfrag, and there the update must apply.

**Tests.** Two cases of `test_erased_journal_entries.py`, expected to fail.
