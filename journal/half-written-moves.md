# Half-written moves

A move is two independent writes: one removes the dentry from its source, and one stores it at its target. Between them the inode has no
primary dentry, or two. [The move log](job-replacement.md) keeps the copy. This file has the bugs of one kind: an MDS has run in between,
and a later job must decide whether the logged owner and mode still hold.

## No completed command leaves one in the dirfrags

**Problem.** `publish --subtree /target` wrote only the target. After the interlock was removed, a client unlinked `/source/file`, the MDS purged the
data, and `/target/file` read as zeros, in 2 of 2 runs. For the same reason a replacing job's mount gave EIO for a `/lost+found` that was
switched and never written.

| Option | Result |
|---|---|
| Write every directory whose view the subtree switches | Chosen. Commits, and so the mount's write fence, are unchanged |
| Write each target before its source | Makes two primary dentries the rule. Swaps across dirfrags still need the move log |
| Keep the move log in the metadata pool | Leaves the question above, and the mount's orphans |
| Write all directories, and commit only the subtree | The urgent subtree would wait for the whole publication |

**Cost.** More writes stay after a mount's write, so `--restart --infer-owners` reaches less. Above 20,000 directories, all are written.

**What the first version missed.**

- A hard link that becomes the primary dentry keeps its inode number, so it did not count as the end of a move. The same unlink purged the data
  (`test_removal_of_a_former_name_keeps_the_data[promotion]`, which failed).
- It stored the paths of up to 20,000 directories in one omap value, and in each of up to 4,096 tasks of the next job. It now stores 64-bit
  hashes, at most 200 KB, which a task reads only if it needs them.

**Stray directories are not followed.** Each would connect all directories that have lost a file, so most subtrees would write everything. A move
to a stray directory leaves the inode in transit, and the move log has it. A move from one leaves a second primary dentry there. With `nlink` above
0 the MDS keeps it, and no client can unlink it: `test_primary_dentry_in_an_unwritten_stray_directory_is_not_purged`. With `nlink` 0 the user has
deleted the file, and the old journal would purge it too.

**Tests.** Many used `--subtree /source` to get a half-written move. Six then failed in their set-up, and more passed without reaching that state.
`commit_source_alone` now restores the target and narrows the write intent, which is the state that 0.3.0 leaves. Wrong guess: that the restoration would count as
an outside write, so that no test could resume the job. `rados cp` keeps an object's version and mtime.

**A rollback could leave one too.** It skips an object that another program has changed, and it then released the interlock. In seed 15404 of
`operator-sequence`, the target was restored and the source was not. An MDS started with no override, wrote both, and the file became root's. Such a
rollback now keeps the interlock: `RollbackKeepsTheInterlockOnlyIfItLeavesAMoveHalfDone`.

## Two names after a removed interlock

**Problem.** If the operator removed the interlock of an unfinished job, an MDS could load a moved file's former primary dentry besides the published one.
Unlinking the former name purged the data. Two histories showed it on real Ceph 16: a publisher stopped between the target and the source, and an old
journal that has the former name. **Wrong guess:** that it takes a killed publisher, so that an order of writes alone could end it.

### In the dirfrags

| Option | Result |
|---|---|
| Remove every former primary dentry in a first pass | Chosen. Each state has a subset of the prior primary dentries or of the planned ones, and the move log has the rest |
| Write everything but the arriving dentries first | The planned fnode would outrank the journal's record of a rename whose dentry is not stored yet, so a successor could undo the rename |
| Order whole dirfrags | Swaps and longer cycles have no order |
| Raise `nlink` while the inode is in transit | The MDS counts in the copy that it loads, which is the former one |

**Cost,** counted from the code. One more stage, which reads the plan's changes again. A dirfrag that only loses primary dentries is written whole in the first pass,
and one that loses none in the second, each with one operation as before. One that does both takes two reads and two writes instead of one write.

The first of those writes lowers the fnode's entry counts. Otherwise a successor reports `entries-missing`, also for a change of several parts, whose header
comes last. **What that broke:** the move log took a changed header for a written target, so a successor dropped a hard link that was moving between fragments. Two
tests of `OutdatedMoveTest` failed. A change of several parts had that fault before. The log now also has the target's mtime, which a publisher keeps.
A successor still overcounts the missing entries of an emptied directory that it takes for half split, since the count of an absent leaf is in the parent's dentry.

`undo` and the rollback take the same passes in the other direction. A rollback skips a dirfrag that another program has changed, and so restored the source of a
dentry that stayed at its target. It now reads the dirfrags first, and the job's writes stay in that case.

**What the passes broke:** the first pass of `undo` removed a promoted hard link, and only the second restored its remote dentry. In seed 4462 of `operator-sequence`
(dcc673dd), another program had written to that dirfrag. The second pass refused it, and the rollback skipped it but restored the former primary dentry. The move then counted as
finished, and the name was lost: the move log has no copy of a remote dentry that a plan only replaces.

| Option | Result |
|---|---|
| The first pass replaces such a primary dentry with the remote one | Chosen. No state lacks the name, and it costs no operation. The seed passes with this change alone |
| Keep the job's writes if a skipped dirfrag lacks a prior dentry | Not built. The second pass of `undo` may already have restored the former primary dentry |
| Log the remote dentry | Not built. It needs a rule for a later unlink of that name |

The test is `PromotedHardLinkSurvivesAnOutsideWriteAfterEachWriteOfAnUndo`.

**Not changed.** The mount stores a rename between two fragments of one directory at the target first. If it is killed in between, only its write log has the rest. The
other order would lose the inode's attributes with that log, and an MDS shows only one of the two names. Other mounts
[read that log](mount-writes.md#a-killed-rename-left-both-names).

### In the journal

| Option | Result |
|---|---|
| Point `back` of the journal pointer at an object that is no journal header | Chosen. The MDS marks its rank damaged before it replays. The stock tools still read the journal, and the one that clears the field discards the journal too. It also covers every write of the mount |
| An undecodable pointer | `recover_dentries` would find no journal. An operator who goes on with the stock tools would lose all of its updates, to protect a few files |
| Append a null dentry for each former name | A damaged journal has no end to append to. It would change evidence in every job, the mount would have to append too, and replay drops the journaled updates below an unlinked directory |
| Reset the journals first | Until the dirfrags are written, they have the only copy of their updates in the filesystem |
| Keep the MDS read-only through the purge queue's header | Resetting that queue brings the former name back |

Only the chosen option was built. It costs three reads and two writes for each rank.
A pointer that is corrupt, or whose `back` is in use, is not changed.

**Tests.** `FormerPrimaryTest`, `test_second_primary_of_subtree.py`. The harness's `remove_interlock` clears the field too, which gives the state of a job of 0.3.0.

### `recover_dentries` during a job

`cephfs-journal-tool event recover_dentries` stores each journaled dentry that its dirfrag lacks, and compares no version for it. It therefore stores a former name that a job
has removed. These results are of real Ceph 16, for a file that the journal has in `/source` and the dirfrags in `/target`:

| After `recover_dentries` | Result |
|---|---|
| Only `journal reset --force`, or only `reset session` | No MDS starts. `recover` replaces the job, and leaves one name with the data |
| Both resets, then `recover` | One name with the data |
| Both resets, then `cephfs-data-scan scan_links` | One name with the data |
| `recover`, where a mount had renamed, removed, replaced and extended journaled files | All four operations stay, with or without a journal reset |
| Both resets, an MDS, and an unlink of the former name | The file reads as zeros |
| The same with no job at all, and a journal that is older than the dirfrags | The file reads as zeros |

So no sequence loses data if it ends with `recover` or includes `scan_links`. The remaining one removes both parts of the interlock, runs no nsrebuild command
again, and omits the step of the stock procedure that removes second primary dentries. Its loss is the tool's, as the last row shows, although a job can be why the journal is the older.
The manual says to undo the job first. These ways to disarm the tool were considered, and none was built:

| Option | Why not |
|---|---|
| Hide the journal from the tool | It has no error for that, so the operator would then reset a journal whose unpublished updates exist nowhere else |
| An event with null dentries after the journal's end | The tool removes whatever has that name, also a file that has taken it since, and replaces the fnode |
| Keep the former name as a hard link until the journals are reset | It needs a third pass, and every reader of the dirfrags would have to hide that name |
| A third interlock in a table that `scan_links` rewrites | `cephfs-table-tool reset` removes it too, and the table is evidence |

**A later attempt** stored a placeholder under the former name with librados, on real Ceph 16, once each. The tool keeps a remote dentry only if the stored fnode is as new as the journal's, so the plan would also have to rewrite
every such dirfrag. With that, both resets and an MDS:

| Placeholder | Result |
|---|---|
| A hard link to the file | Unlinking it keeps the data, but leaves the file with `nlink` 0: a rename of its real name then fails with ENOENT, and the directory cannot be removed |
| A hard link to no inode | The client did not finish its unmount within 120 s |

Counting the link in `nlink` would need a third pass to remove it again, and the mount, `verify` and each later job would have to hide it. So the product has neither.

**Tests.** `test_recover_dentries_during_job.py` has the first four rows, and the two names of the last. The two losses were each observed once, with the open file table deleted.
**Wrong guess:** that the former name is always visible. A client does not look it up in a directory that counts no entries.

## What cannot be decided

Each case needs an interrupted publication, or one of an earlier release, and an operator who removes the interlock or lost job state. The result
is the safe one: the inode keeps its path and data, is root's alone, and has `attributes-lost`. In the first three it keeps its xattrs and link target too, and the finding has the logged owner and mode. It used to
show the likely owner of an inode without attributes, which could be `0:0 0600`, although the job had the real one.

| Evidence | History in which the logged owner is right | History in which it would expose data | Test |
|---|---|---|---|
| An MDS has stored the target, which lacks the dentry | The target was never published, and an idle MDS stored it because its open file table listed it | It was published, a client gave the file to another user, and the dentry was lost | `test_open_file_table_of_idle_mds.py` |
| An MDS has stored the uncommitted source, which lacks the dentry | The publisher removed it, and a client created another file there | The source was never published, a client changed the file there, and the dentry was lost | `OwnerIsRevokedIfAnMdsHasWrittenTheUncommittedSource` |
| An MDS has run, and the job object is lost, and with it the plan's prior headers | The MDS wrote neither dirfrag | Either of the above | `test_moves_keep_their_owners_after_an_idle_mds_if_the_plan_survives` |
| A job of 0.2.0 has neither its job object nor the interlock | It is this filesystem's, and no MDS has run since | An MDS has served the file as above, or the job is of another filesystem that had this id | `test_move_log_without_the_job_object_is_used_only_under_the_interlock` |

A marker in each published dirfrag would decide the first three. It was not built: it would add a foreign key or xattr to the filesystem's objects, for cases that need
an overridden interlock. In the fourth, only the job object had the job's metadata pool and last MDS failure, and 0.2.0 writes no state pointer. Keeping only the xattrs was
considered and not built, because the job may be foreign.

**An orphan of 0.2.0** is stored once and without a checksum. A flipped bit that turns uid 1001 into 1000 leaves the same bytes as a `chown` to 1000 through the mount. Nothing
shows the doubt, as for a flipped bit in any dentry, so the value is used: `test_orphan_without_a_checksum_is_used_as_it_is_stored`. Giving each such file to root
would take the owner from all intact ones.

## Where an earlier owner still returned

Each case has a test in `outdated_move_test.cc`, which failed.

**A successor without its control object.** A job that had published the target, and was never finished, read as retired and without writes. One attempt to reproduce this had failed:
the state pointer still showed an unfinished repair, so the object was recreated. With the pointer lost too, the owner returned. A later job that has neither a control object nor a deletion record
now counts as having written the target.

**A target that the plan creates.** Its absence counted as proof that no MDS had written it, although it may have been created, served and lost again. The first fix
distrusted every absent target. Five tests of `ReplacementTest` then lost owners after an MDS that had written nothing, because a killed publisher often has not created a bucket of lost+found
yet. Now the dirfrags of the parent decide, since the MDS stores a changed directory's statistics there. If they are lost or reverted as well, nothing shows the change.

The root has no parent, so its absent dirfrag always cost the owner, as in seed 232 of `operator-sequence`, the only failure in 4,000. The object of its inode has those statistics, and now decides.
**Wrong guess:** that the rule for a successor's lost revocation had caused it. The history has no third job.

**A successor that overwrites the evidence.** Seed 3554 of `operator-sequence` (dcc673dd). A client changed a file's mode at the source of a move that job 1 had not begun, and the dentry
was lost. The fnode's version rose from 20 to 21. Job 2 revoked the owner, wrote the source and was killed. Its header had version 21 and was equal to the one that job 1 had planned, so job 3
concluded that no MDS had written the source, although the mtime had changed. **Wrong guess:** that the two passes or the faster takeover had caused it.

Two rules changed, and each has a test that fails without it. A revocation in a successor's evidence is final, which also covers a target that the successor has recreated. And once a job has a successor, only the
mtime shows that its publisher wrote the planned header, which also holds if the successor's runs are lost. That costs one lookup for each unfinished move and successor after an MDS has run.

**A successor that has lost its revocation.** Job 2 recreated a served and lost target, and lost its runs or its job object. The dentry was then lost again without a write of an MDS.
Job 3 read "unreadable" as "not revoked", and the owner returned for 13 of the 15 combinations of job 2's runs, its job object, its control object and the state pointer.

| Option | Result |
|---|---|
| Compare the parent of each target that the plan creates | Not built. It misses a target that existed, and that job 2 recreated with the same fnode version |
| Store each revocation in the move log | Not built. It would write to a retired job's state, which can be lost too |
| Revoke if an MDS has run, and a later job whose writes may have stayed has no readable evidence of the inode | Chosen. All 15 give the safe result |

It costs one lookup for each unfinished move and such job. If job 2 had found the owner current, the inode becomes root's needlessly, and `attributes-lost` has the logged owner.
**Wrong guess:** that the control record of such a job says that it holds evidence. With its job object and the state pointer lost, it is never abandoned, and 2 combinations still failed.

## Earlier bugs of this kind

### A replaced job's move log outranked later changes by clients

**Found by** two testers, both models. An MDS served a half-published tree, or a job of 0.1.0 had outlived its cleaned-up
successor. In the next recovery a private file got its former owner and mode as "repaired", and deleted files returned.

**Cause.** A move counted as unfinished if its dentry was at neither end when the next job scanned. That also holds for a
finished move whose dentry was deleted or lost later.

**Fix.** Once an MDS has run, a move to a directory that the job had committed is finished. The target's header cannot tell,
since the MDS writes it too. A rollback discards the commits. A job of format 1 whose successor is deleted holds no
moves once an MDS has run.

**Cost.** One read for each such move. If a committed target is lost before any client has changed the inode, the
attributes are reported as lost, although the old ones were right.

**A move that is not committed.** One that the job never began, whose source a client changes and damage then removes, looks like one that a
killed publisher had begun. Dropping both would lose the only copy of an inode in transit. Once an MDS has run, such a copy is therefore
trusted only if its source directory is committed, or if no MDS has written either dirfrag. Otherwise it keeps its xattrs and link target, but
becomes accessible to root only, with `attributes-lost`.

Wrong guess: that the plan has the prior header of each dirfrag. It has it only if it changes it, so two tests lost their owners after
another program had touched the target. The earlier job's scan has the fnode's version.

Regression, found by CI: without its job object, the earlier job's plan is unreadable, so every such inode became root's
(`test_move_log_of_a_replaced_job_is_read[job-object]`). A later job's inherited copy now counts as the comparison, if no MDS has run since
that job. With no such job, the inode stays root's and is reported. By reading, the copy of a successor from a build without this rule counts too.

It costs the owner of an inode that a killed publisher left in transit, if an MDS has then written to one of its directories.

**A purged file** stayed in lost+found, as `data-missing`. The MDS had replayed the old journal, and purged the file although the job had linked
it. RADOS losing the objects leaves the same dentry, but in both histories the file was deleted by its user. So once an MDS has run, a file
with the earlier job's finding `deleted`, the planned version and no object counts as deleted. The empty directories in lost+found stay.

A committed source alone is not enough: see the next entry.

**Tests.** `test_outdated_move_log.py`, `test_replaced_job_is_no_evidence_after_its_finished_successor_was_deleted`.

On Ceph 18 the client's removal of lost+found ends with ENOTEMPTY, before the recovery under test. The test's set-up accepts that error.

### An earlier mode returned if an MDS had served a move's uncommitted target

**Found by** a model, by reading the fix above.

**How it showed.** The source of a move was committed, and its target only written. The interlock was removed, a client ran `chmod 600`,
and the dentry was lost. The next recovery restored the mode 644 from the move log. It did so without any killed publisher if a journal
had the rename, because the MDS's replay creates the target.

**Cause.** `may_be_outdated` trusted each move whose source is committed. A target that the publisher never wrote, and that an MDS has
written since, looked the same. There the move log has the only copy of the inode, and it is current.

**Fix.** A publisher stores a write intent for its subtree before its first write. A target that an MDS has written is distrusted if
an intent covers it or a mount has claimed it. An inode that a journal had is trusted only if no MDS has written either dirfrag.

**Cost.** One key in the control object for each published subtree. A journaled inode in transit becomes root's, with `attributes-lost`, if
the journal is reset and an MDS then writes one of its directories.

**Second fix.** A publication by an earlier release has no intents, so the mode 644 still returned. `read_write_intents` now gives the whole
tree for such a job, which only `report` had assumed. It costs the owner of an inode in transit whose target only an MDS has written. The
test's case `no-intents` removes the intents of a current job.

**Limit.** If the plan is unreadable, only an intent for the whole tree counts.

**Tests.** `test_uncommitted_move_target.py`. It includes a target that only an MDS has written, where the owner must stay. The mount's claim
has no test.

### An earlier mode returns if an MDS has served a move's target that a later job published

**Found by** a tester, a model, by reading the fix above.

**How it shows.** Job 1 publishes the source of a move, and its mount writes. Job 2 replaces it and publishes the target. The interlock is
removed, a client runs `chmod 600`, and the dentry is lost. Job 3 restores the mode 644 from the move log of job 1.

**Cause.** `may_be_written` reads only the write intents and claims of the job that logged the move.
Job 2 inherited the dentry, so it has no move of its own, and its intents and commits are not applied to the move of job 1.

**Fix.** The intents and claims of each later job count too, if its writes stayed and an MDS has run since. A move is dropped if such a job
inherited it and committed its target.

A second cause showed by reading. Only the latest job recorded that the interlock had been removed, so the keys of job 3 hid from job 4 that
an MDS had run since job 1. A replacement now records it for every required job.

**Cost.** Up to four reads for each unfinished move and each such successor.

**Tests.** `test_move_published_by_successor.py`. It includes a successor that has not published the target, where the owner must stay.

### A successor's commit discards an inherited move that it did not write

**Found by** a tester, a model, as a regression of the fix above.

**Steps.** Job 1 moves a file, a directory and a symlink from `/source` to `/target`, and publishes only `/source`. The operator removes the
interlock, and a client creates files with those names in `/target`. Job 2 plans the three inodes in lost+found, and publishes only `/target`.
An MDS runs again. After `recover`, all three belong to root with mode 0600 or 0700, and on Ceph 16 the symlink is an empty file.

**Cause.** `is_committed_by_successor` discards a move if a successor had it as evidence and committed
its target directory. It does not check that the successor placed the inode there.

`may_be_served` has the same mistake, and would make the inode root's.

**Fix.** Both use the directory in which the successor planned the inode. `find_planned_position` takes it from the planned backtrace.

**Rejected.** Ignoring a successor in whose plan the move lost its name. If that successor has published lost+found, an earlier mode would
return after a `chmod` there and the loss of the dentry.

**Cost.** Up to four more lookups in the plan for each unfinished move and each successor that an MDS has served; not measured. If those records
are unreadable, the move stays evidence.

**Tests.** The `target` case of `test_inodes_survive_a_name_conflict` failed before. `test_earlier_mode_does_not_return_in_lost_found` has the
history of the rejected fix.

### A test's idle MDS stored a dirfrag that its open file table listed

**Found by** a model, which ran the newest tests while the OSD and the MDS delayed their incoming messages (`ms_inject_delay_type`).
In `test_lost_job_object_after_mds.py::test_moves_keep_their_owners_after_an_idle_mds_if_the_plan_survives[control]`, /target/file became root's, with
`attributes-lost`. A copy failed in 5 of 24 runs. In exactly those, the MDS had written the dirfrag of /target, so the job could not
exclude a client's change.

**Cause.** The set-up reads the tree, unmounts and fails the filesystem. If the MDS saves its open file table during the read, the table
lists /target, and the next MDS fetches and stores that dirfrag without any client. With such a table the copy failed in 4 of 4 runs,
and in 0 of 4 if the table was then deleted.

**Wrong guess.** That the journal still had a statistics update of /target. Failing and passing runs had the same events.

**Fix.** The test deletes the table, which is only a hint, before the job. Its assertion and the product are unchanged.

### A lost job object hides that an MDS has run

**Found by** a tester, a model. A move was published, the interlock removed, and a client gave the file to another user with mode
0600 and wrote to it. After the loss of that dentry and of the job object, `recover --restart` gave the new content to the earlier
owner with mode 0644. The findings were only `dentry-restored` and `size-grown`. An unpublished move behaves alike, also if the
control object is lost too.

**Cause.** For the latest job, `restore_job` (`src/recovery/lost_job_objects.cc`) stores the current `last_failure_id`, even if
the interlock is absent. `has_mds_run` is then false, so `scan_unfinished_moves` trusts the whole move log.

**Fix.** The restored job gets the current failure id only if every rank still has the interlock.

**Second fix.** If the interlock was gone too, the move log was treated as after an MDS even if none had run, and moved files lost their
attributes. The control record now has the job's failure id from its creation on, in `blocked_failure_id`. The test is
`test_moves_keep_their_attributes_without_the_interlock_if_no_mds_has_run`.

**Test.** `test_lost_job_object_after_mds.py` fails without the fix, except for its control.

### A finished job's lost control object makes its predecessor evidence again

**Found by** a tester, a model, by reading the fix in `bug-lost-control-of-kept-repair.md`.

**How it shows.** Job 1 publishes the source of a move, and its mount writes. Job 2 replaces it, reopens the filesystem, and later loses
`recovery_control`. A client gives the file to another user, with mode 600 and new contents. In the next incident its dentry is lost, and
`recover` restores the first owner and the mode 644 as `dentry-restored`. A corrupt control record and a lost job object did not do that.

**Cause.** Only the control record of job 2 says that the incident has ended, and an absent one reads as retired. `visit_predecessor`
therefore continues to job 1, which holds evidence until `cleanup`. Its move is trusted as
when a later job had published the target.

**Fix.** A job also stores `is_repair_finished` in its job object. With that value, a lost or corrupt control record is recreated as
finished. For a job without the value, a successful `recover` as its latest request shows the same.

**Cost.** One write at the end of a job.

**Test.** `test_lost_control_of_finished_job.py`.

### A job that had lost both its job object and its control object was ignored

**Found by** a tester, a model. After a partial publication and writes through the mount, the next job's tree had 24 differences.

**Cause.** [The earlier fixes](bug-lost-mount-state.md) recreate one of the two objects from the other. A job with neither counted as deleted.

**Fix.** A deletion removes the job object last. So if the repair is unfinished, and the move log or an orphan directory exists, both
objects are recreated.

The directories that the mount changed are found by the scan's baseline, which was in the job object. Without it,
a journaled unlink of a name outranked the file that the mount had since created under that name, which went to `lost+found/unlinked`.
Such a job's directories are now those with the mount's mtime and unaccounted statistics. The mtime alone would include those of an earlier
incident's mount, and bring back a name that an MDS has unlinked since.

**Wrong guess.** That they are not found if both objects are lost after reopening has settled the statistics and before it resets the journals. The
journals are reset first. `MountOperationsSurviveTheLossOfJobAndControlObjectsAtEachWrite` removes both after each write of a repair, and of a successor's, and passed with no change.

**Cost.** In an unfinished repair, `plan` and `recover` probe 4,224 objects for each deleted job since the last finished one.

**Test.** `test_lost_job_and_control_objects.py`.
