# Files that were written after a dirfrag's loss lost their names to the lost files (FIELD-3)

**Found.** By a tester, a model. After `scrub repair`, users recreated `notes`, and `recover` put the old contents there.

**Cause.** The MDS restarts a lost dirfrag's versions, so the old backtraces had the higher ones.

**Fix.** A backtrace loses a name to a stored or journaled dentry that changed after the backtrace's
object was last written.

**Rejected.** Letting every confirmed dentry win, as the report suggested: a rolled-back dirfrag looks the same, and there
the backtrace is right.

**Failed attempt.** The first version also ran after the loss of a journal. It reverted the renames of the generated
namespaces, whose objects keep old mtimes. A recovery's own backtrace writes keep the mtime too. After the loss of a
journal, the rule therefore applies only if the OSD names an MDS as the object's last writer. Otherwise the highest version wins,
and the newer file is in `lost+found/name-collision`.

**Cost.** One read per pool for each such collision.

**Tests.** `DentryBeatsABacktraceFromBeforeItsDirfragWasLost`, `LaterBacktraceBeatsADentryThatWasRolledBack`,
`DentryBeatsAnEarlierBacktraceOfAnMdsAfterALostJournal`, and `test_entries_created_after_the_loss_keep_their_names*`.
