# What an object's last writer may decide

The OSD records who wrote an object last. That tells a client's data write from an MDS's backtrace write, which set the same mtime.
But a deep scrub, `cephfs-data-scan`, a publication and its rollback each replace the record. Five rules read it, and each of those
events broke one of them in turn: the entries below. The first fixes stored one dataset per rule for later jobs, and `cleanup`, another
state pool or a lost job object then brought each bug back.

| Option | Result |
|---|---|
| Store the writer for every rule and every changed object | One more record and read for each changed file, and still lost with the job's state |
| Never read it | Each open file takes the time of its backtrace, as in replay, and no append after a reset is restored |
| **It may only refine an mtime, a size or the trust in a backtrace. A hidden writer keeps the recorded value, and is reported** | Chosen. It ended the two silent faults below. The other cases get `mtime-uncertain`, `data-unreferenced` or `backtrace-untrusted` |

So no name or owner depends on it, and the test for discarded journal entries no longer reads it.

**Costs.** After `scan_extents`, an append that no record has is `data-unreferenced`, where it grew the file before. By reading: if a job
that lacked a journal has kept writes with later times, and the journal is then restored without its header, its entries count as
discarded. The history has then diverged as after a reset. Neither was seen in a test on real Ceph; the first has a unit test.

**Wrong guess.** `diverged_entries` seemed needless once its rule ignored the writer. But a job's kept writes can raise the very version
that contradicted the entries, so it stays.

The tests of an uncertain mtime race with the client, which may send the mtime before the crash. They accept the right mtime, or the
finding with a true bound. `OpenFileTest` and `OpenFileHistoryTest` have each outcome without a race.

## An open file loses its mtime after a rollback

**Found by** a tester, a model, who compared the repairs of random crashes before and after `undo`.

**How it shows.** A new file is open, and is overwritten and synced. Nothing is damaged. The first job gives it the mtime of that
write. After `undo` or `--restart`, the next job keeps the journal's older mtime, and reports `mtime-uncertain`.

**Cause.** The first job writes the backtrace of object 0. A rollback restores the bytes and the mtime, but not the OSD's record of the
last writer. `is_last_write_of_data` (`src/rules/files/open_file_mtime.cc`) then takes the object's mtime for that of a repair tool's write.

**Fix.** A job stores the last writer of object 0 with its plan, for the files whose size or mtime depends on it
(`src/planner/object_writers.cc`). The next job copies that dataset, unless an MDS has run in between. It uses a stored writer while the
object has the same mtime, size and `truncate_seq`: the rules only ask who set that mtime.

**Considered and dropped, without code.**

- The prior writer in each undo image. It enlarges every `ObjectChange`, and needs a lookup in the earlier plan for each object read.
- Recognizing nsrebuild as the last writer, by its client ids or by a write after the failure. That does not tell who wrote before it,
  and both answers occur: a client here, an MDS in [A rollback adds discarded bytes to a file](#a-rollback-adds-discarded-bytes-to-a-file).

**Cost.** Two more sealed datasets in format 3, with one record for each such file and job. Each job after the first has one more stage of one task.

**Undecidable** once the state pool is deleted ([`cleanup` keeps the record](bug-cleanup-lost-last-writers.md)), or an MDS has run. These leave the same object, with nsrebuild as its last writer:

1. A client overwrote the open file.
2. A tool set and removed an xattr of its object 0 at that time.

The file keeps its mtime, and `mtime-uncertain` has the object's.

**Test.** `test_mtime_after_undo.py`. It includes a tool's write after `undo`, to which the stored writer must not apply, and `cleanup`.

## A journal is restored after `undo`

**Found by** a tester, a model, who tested [a fix](#an-open-file-loses-its-mtime-after-a-rollback). The bug is older than that fix.

**How it showed.** A job publishes a repair without the journal. The operator runs `undo`, restores the journal from a copy, and recovers
again. A new file that was open at the crash lacks the mtime of its last overwrite. Without the first job, it has that mtime.

**Cause.** `ObjectWriters::store_writers` (`src/planner/object_writers.cc`) stores a writer only if the job's own evidence needs it. Only
the journal shows that the file was open, but the first job has written object 0 all the same.

**Result.** The evidence and the two histories are those above, and so is the finding. A job could avoid that by storing the last writer of
each first object that it changes. That is one more read for each changed file of every recovery, to save a reported mtime, and was not built.

**Test.** `test_journal_restored_after_undo.py`.

## A rollback adds discarded bytes to a file

**Found by** a tester, a model, by reading the uses of an object's last writer after [An open file loses its mtime after a rollback](#an-open-file-loses-its-mtime-after-a-rollback).

**How it shows.** A journal reset has discarded a write, and the file was then rewritten with fewer bytes and renamed twice. The first
job keeps its size. After `undo`, the next job extends it over the discarded bytes.

**Cause.** The first job rewrites the backtrace, so nsrebuild is the last writer of object 0 after the rollback.
`is_written_after_record` (`src/rules/files/file_data.cc`) then takes the mtime of the MDS's backtrace write for that of a client's append.

**First fix.** The next job uses the last writer that the first job stored. Ignoring each writer after the failure was rejected, because it
loses a real append to an object that a rolled-back job has written. That was the wrong choice: after `undo` and `cleanup`, a file of 10 bytes
grew to 30 with discarded bytes, as `size-grown`.

**Fix.** Without a stored writer, a write after the failure grows no file. A real append is then `data-unreferenced`.

**Tests.** `test_foreign_data_after_undo.py`, and `BytesBeyondTheSizeOfAClosedFileStayUnreferencedAfterAToolsWrite`.

## A rollback revives discarded updates

**Found by** a tester, a model, by reading the uses of an object's last writer after [An open file loses its mtime after a rollback](#an-open-file-loses-its-mtime-after-a-rollback).

**How it shows.** The history is that of `test_journal_leftovers_of_reset.py`, with a lost dentry in the same directory. The first job
gives the right tree. After `undo` or `--restart`, the next job reverts a chmod and a rename, and moves a newer file to lost+found.

**Cause.** `has_later_lower_version` (`src/rules/journal_divergence.cc`) accepted only a dirfrag whose last writer was an MDS. After the
rollback, that writer is nsrebuild.

**First fix.** A job stores the end offset and the newest stamp of the entries that it found discarded, and the next job discards the same
entries.

**Considered and dropped, without code.** Restoring the dirfrag's last writer, or accepting any writer after a rollback. If the job's writes stay,
the dirfrag has versions that no MDS wrote, and those could discard valid entries.

**Test.** `test_journal_leftovers_after_undo.py`. It includes later entries of the same journal, which must still apply.

## Discarded updates return without the undone job's plan

**Found by** a tester, a model, who tested [a fix](#a-rollback-revives-discarded-updates). The bug is older than that fix.

**How it showed.** A journal that was once reset loses its header and its live objects. The first job ignores the discarded entries, and is
undone. The next job reverts a chmod, a rename and a new file if it has another `--state-pool`, or if the first job has lost its job object.
Neither case gives a warning. The tree is the same if the first job has lost its runs, or is of a build without `diverged_entries`.

**Cause.** `find_planned_predecessor` (`src/recovery/inherited_evidence.cc`) searches only the job's own state pool, and needs a plan with
that dataset.

**Fix.** The writer is not tested. A rollback restores the dirfrag's bytes and mtime, which show the contradiction again, and a recovery or
mount writes versions above those of every entry that it applies. Searching the other state pools would have left the lost job object.

**Test.** `test_undo_without_earlier_plan.py`, whose cases but `control` failed before.

## After a deep scrub, a client's backtrace counted as an MDS's

**Found by** a tester, a model, who looked for other effects of [a stored data digest](bug-deep-scrubbed-journal.md).

**How it showed.** After a deep scrub, a backtrace that a client had written in another data pool moved an intact directory into that client's.

**Cause.** The scrub makes an OSD the last writer, and `OriginReader` took every daemon for an MDS.

**Fix.** Such an object's writer is unknown, so its backtrace gets the trust of a client's.

The other rules that use the last writer have [their own entry](#a-deep-scrub-hides-an-append).

**Cost.** If only such a scrubbed object records a true move of an intact directory, the directory stays, with `descendant-override`.

**Tests.** The `scrubbed` case of `test_backtrace_of_a_client_moves_no_directory` failed before. In `test_secondary_pool_claims.py`, the
backtrace of an MDS must still count.

## After a deep scrub, a moved file of a further pool goes to lost+found

**Found by** a tester, a model, who tried an MDS's backtraces against [a fix](#after-a-deep-scrub-a-clients-backtrace-counted-as-an-mdss). That fix introduced it.

**How it shows.** A file of a further data pool is moved to a directory of the first, and a deep scrub stores its digest. After a rollback of the
metadata pool, it is in `lost+found/backtrace-untrusted`, with its attributes and data.

**Cause.** The scrub hides that an MDS was the last writer, so `verify_contenders` evicts the file from its newest claim.

**Undecidable.** Two histories leave the same evidence: an intact tree, and a newer backtrace on an object that an OSD wrote last.

1. An MDS moved the file, and the metadata pool was rolled back.
2. A client with access only to the further pool wrote that backtrace, to put its data into another user's directory.

Undoing the earlier fix would accept the second, which is worse than a file in lost+found.

**Rejected.** The backtrace in the first data pool is no witness: on Ceph 16, the move left it unchanged. Nor is a common owner of the file and the
directory, since every client of the pool can write that file's objects.

**Not tried.** Leaving the file at its stored dentry, as a directory is. `resolve_inodes` vacates that dentry before the destination's pool is known.

**Test.** `test_deep_scrubbed_move.py`. Its `scrubbed` case asserts the contents, and the finding with the claimed path. Its last test has the second history.

## A deep scrub hides an append

**Found by** a tester, a model, who looked for other effects of [a stored data digest](bug-deep-scrubbed-journal.md).

**How it shows.** A journal reset discards the size update of an append in object 0, an MDS serves, and the object is deep-scrubbed.
`recover` keeps the old size and reports `data-unreferenced`. Without the scrub it restores the append.

**Cause.** The scrub makes an OSD the last writer. `is_written_after_record` takes every daemon for an MDS that wrote a backtrace.

**Fixed for an object without a backtrace.** An MDS raises the mtime only together with one, so `infer_writer_id` takes a client for the
last writer. That serves the rules for the size and for an open file's mtime. The read of such an object now includes its xattrs.

**Rejected: taking every scrubbed object for a client's.** In a replicated pool, a scrub becomes the last writer of most old objects. An old
file would again take the name of [a newer one](name-collisions.md), and [a discarded journal](bug-leftovers-of-journal-reset.md)
would apply. Those two rules have since stopped reading the writer. The OSD's `local_mtime`
does not help: a recovery's writes leave it unchanged too.

**Undecidable with a backtrace.** Two histories leave an object 0 that is longer than the recorded size, has a later mtime than the record, and was last
written by an OSD:

1. A client appended, the size update was lost, and the object was scrubbed.
2. The bytes are those of a former user of the inode number, an MDS wrote the new file's backtrace, and the object was scrubbed.

Growing the file would give another user's data to its owner in the second, which needs no lost journal. So the size stays, and
`data-unreferenced` names the object, its pool and where its data ends. That detail used to be empty, although only `rados` reaches the bytes. An open file likewise keeps its mtime, with `mtime-uncertain`.

**Tests.** `test_deep_scrubbed_append.py` reads the bytes from the named object. The unit tests that call `mark_deep_scrubbed` cover the rules.

## An open file keeps its old mtime after a change and fdatasync

**Found by** a tester, a model, who compared 192 histories of open files before and after [a fix](bug-explicit-mtime-of-open-file.md).
That fix introduced it.

**How it shows.** After an undamaged crash, a file has its new contents and its old mtime. Either its times were once set, and it was
overwritten and renamed, which gives `mtime-uncertain`. Or its object 0 was punched out, which does not.

**Cause.** `has_unrecorded_mtime` ignores writes before the ctime if the times were ever set, but a rename raises the ctime without
recording them. `holds_file_data` ignores an emptied object.

**Fix.** Setting the times raises `time_warp_seq`. So the bound is the lowest ctime of the stored and journaled records that have the newest
record's value. An empty object counts like any other, if the file has data in some object.

**Rejected.** Comparing the records' mtimes needs no read of the stored dentry, but `touch -r` can restore the same mtime after a write.
Counting the empty object of a file without data would take the time of a client's permission check, which creates object 0.

**Limits.** If the journal is trimmed past the rename, a write before the times were set and one after it leave the same dentry and objects.
The file keeps its mtime, with `mtime-uncertain`. A hole that removes all data, or only whole later objects, leaves the mtime as replay does.

**Cost.** One read of the stored dentry for each journaled open file whose times were set.

**Tests.** The `overwrite_and_rename` and `punch_hole` cases of `test_mtime_of_synced_overwrite.py` failed before. `OpenFileHistoryTest` has
them without the race against the client's flush, and their neighbours.

The `trimmed_rename` case has the first limit, and asserts the finding.

## A read raises the mtime of an open sparse file

**Found by** a tester, a model, who tested [a fix](#an-open-file-keeps-its-old-mtime-after-a-change-and-fdatasync). That fix introduced it.

**Steps.** A new file has data only in object 1, and an explicit mtime. Another client opens it read-write and only reads. After an undamaged
crash, its mtime is the time of the read, without `mtime-uncertain`. An MDS's replay also replaces the mtime.

**Cause.** The client's check of its pool permissions creates an empty object 0. `has_unrecorded_mtime` takes it for a punched hole.

**Undecidable.** By reading, a hole that this client punches before the first backtrace write leaves the same empty object 0,
mtime and last writer. The rule stays: a backup skips a changed file with an old mtime, but only copies an unchanged one with a new mtime again.

**Finding.** If an empty object 0 without a backtrace sets the mtime, `mtime-uncertain` has the earlier one. An object that has a backtrace
existed before, and the check does not write to such an object, so there the hole is certain.

**Tests.** `test_mtime_after_permission_check.py`, and `EmptyObjectWithoutABacktraceMayBeOfAPermissionCheck`.

## An overwrite in a lost journal leaves the old mtime

**Found.** By a reviewer, and reproduced by a tester, both models. A closed file is opened, overwritten in place and closed,
and the journal is lost. It has the new contents and the old mtime.

**Cause.** No surviving record says that the file was open, and the mtimes of objects are used only for open files.

**A limit of cost.** It was first called undecidable and without a trace, which a [review](review-of-the-limits.md) refuted: a client's write
after the ctime shows the doubt. Finding that takes one more read for each file. Three findings at the path were considered, and none was built.

| Option | Why not |
|---|---|
| Report an object 0 that is newer than the ctime | The MDS writes the backtrace later than the data, so that is nearly every file |
| Only if a client wrote it last | `cephfs-data-scan` is a client and writes to every object 0. After it, which is common in this incident, every file would have a finding. It also misses overwrites of later objects |
| Read the mtime of every later object | One more read for each object of the filesystem, and it misses files of one object |

The second and third together would be complete. They need a way to tell the stock tools from mounts, and the sessions that
would show it are in the lost journal. The [epoch of the last failure](bug-open-file-mtime.md) excludes only this incident's tools.
These histories still leave the same object 0, with a client as its last writer and an mtime after the ctime:

1. A client overwrites the closed file, and the journal is lost.
2. `cephfs-data-scan` ran in an earlier incident, nobody has touched the file since, and a journal is lost now.

The recorded mtime stays, and the description of `journal-damaged`, which every such recovery has, says that it may be outdated.

**Attempt.** We looked for a filter that needs no read. After a flush, object 0 was later than the recorded mtime for 100 of 100 unchanged files, so each would need its writer read. The start of the lost
journal would exclude most of them, but for a destroyed journal it is known only after the inodes are resolved, when nothing remains of an intact file. It stays an expected failure.

No byte, name or permission is affected. The [table of limits](../docs/limits.md) has a row for it.

**Test.** `test_file_overwritten_in_lost_journal_keeps_its_mtime_and_only_the_journal_is_reported`.
