# The first pass's backtrace sent a live hard link to lost+found

**Found by** a tester, a model, with `test_backtrace_before_dentry.py`. It was a regression of [the faster publication](publication-time.md), and never released.

**How it showed.** A publication that promotes a hard link is killed between its passes, and the job's state is lost, so that its writes stay. The successor removed the link
and put the file in `lost+found/backtrace-untrusted`. On a crash image, the same state gave a false `location-uncertain` and the mode 0600.
In `test_backtrace_before_snapshot_entry.py`, a backtrace to lost+found replaced the only record of a file's name, and a snapshot lost the file.

**Cause.** The first pass wrote every backtrace, and so before the dentry that it describes. A backtrace keeps its object's mtime, so one that names a newer directory looks forged.

**Fix.** Backtraces are written in the second pass again.

**Failed attempt.** `verify_claims` trusted a claim that one of `Resolution::remote_links` confirms. The test still failed, and that would not have removed the false `location-uncertain`.

**Cost.** No further operation, but backtraces wait for a dead OSD that is not yet marked down. The test of that is an expected failure now. The time on many hosts was not measured again.

**Tests.** Those two files, and `LocalRepairTest.FirstPassWritesNoBacktraceAndNoStatistics`.

## A directory's backtrace was still in the first pass

**Found by** a tester, a model, with `test_directory_backtrace_before_dentry.py`. A snapshot lost a whole subtree.

**Cause.** A directory's backtrace is an xattr of its dirfrag, and the fix had excepted only changes without dentries.

**Fix.** No change with a backtrace is written whole in the first pass. **Cost,** counted from the code: one more write and one read if such a dirfrag also loses a primary dentry.

**Test.** `test_snapshot_keeps_the_directory_that_goes_to_lost_and_found`.

## A kill inside the second pass

The writes of that pass have no order, so a kill can leave the same state, as in release 0.4.0. The tests make it by restoring the metadata pool after the pass. With a lost control
object or lost runs, both failed.

**Cause.** The successor had the planned dentry in the move log, but dropped it for the journal's newer copy of the inode. And only a written dentry showed that a snapshot repair had begun.

**Fix.** A logged move whose backtrace is stored outranks the copies from which its job decided. A stored backtrace also counts as the start of a snapshot repair, which
[a log](bug-snapshot-repair-of-damaged-plan.md) keeps. **Cost.** A successor looks up the evidence of each unfinished move, and reads the replaced backtrace of each inode with a snapshot repair.

**Still open** if the whole state pool is lost: `known_issues/lost-state-pool-in-second-pass.txt`. Neither of these was built:

| Option | Why not |
|---|---|
| A third pass for replaced backtraces | It adds a serial stage to every recovery, and does not end the kind: with the move log, each inode in transit loses its only dentry. The other order gives it [two](half-written-moves.md) |
| Write them with the statistics | The mount then writes to committed directories, and would have to claim each file's object 0 |
