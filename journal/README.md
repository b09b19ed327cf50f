# The journal

Each design entry has a problem, the options with their numbers, and the choice. Each bug entry has a cause and its fix. Entries describe
the time at which they were written, and the [manual](../README.md) describes the present.

## Decision rules

- [rule-cases](rule-cases.md): Every case of the decision rules
- [ambiguous-backtraces](ambiguous-backtraces.md): A newer backtrace that may not record a rename
- [file-recovery](file-recovery.md): Sizes, layouts and times
- [fnode-versions](fnode-versions.md): When a stored fnode's version is believed
- [journal-authority](journal-authority.md): Which of an inode's records can be missing
- [journal-evidence](journal-evidence.md): When a journal entry does not prove that an inode exists
- [last-writer](last-writer.md): What an object's last writer may decide
- [log-salvage](log-salvage.md): Which entries of a damaged journal are live
- [lost-objects](lost-objects.md): Telling lost objects from holes
- [lost-truncations](lost-truncations.md): Truncations that only a lost journal knew of
- [name-collisions](name-collisions.md): Two inodes, one name
- [owner-inference](owner-inference.md): Inferring owners and layouts, and counting losses
- [purged-files](purged-files.md): Files that were deleted in a lost journal
- [removed-names](removed-names.md): When the newest version has a name that is gone
- [reused-inode-numbers](reused-inode-numbers.md): Two inodes with one number
- [shared-inode-numbers](shared-inode-numbers.md): Who gets the data of two files with one inode number
- [stale-replicas](stale-replicas.md): Renames that only a peer's backtraces record
- [undecidable-histories](undecidable-histories.md): Losses that no rule can repair
- [review-of-the-limits](review-of-the-limits.md): A review of the limits

## Snapshots

- [snapshots](snapshots.md): Snapshots in the model
- [snapshot-access](snapshot-access.md): No guess gives access in a snapshot
- [snapshot-findings](snapshot-findings.md): False and missing findings about snapshots
- [snapshot-stored-entries](snapshot-stored-entries.md): No snapshot loses a stored dentry

## The scan

- [ancestor-chains](ancestor-chains.md): Ancestor claims: one chain per backtrace
- [codec](codec.md): The CephFS codec
- [device-reader](device-reader.md): Reading a running OSD's devices
- [device-scan](device-scan.md): Scanning from the OSDs' devices
- [osd-scan](osd-scan.md): Scanning inside the OSD
- [plain-records](plain-records.md): Short records for ordinary files
- [reader-memory](reader-memory.md): The readers' memory on a server with many OSDs
- [unfound-objects](unfound-objects.md): A reverted unfound object blocked the job
- [bad-primary-copies](bad-primary-copies.md): A primary OSD has the bad copy

## The planner

- [planner-caps](planner-caps.md): The planner's fixed limits
- [stage-pipeline](stage-pipeline.md): The shape of the pipeline
- [cycle-detection](cycle-detection.md): Finding cycles and paths without O(log depth) rounds
- [large-values](large-values.md): Values of any size that Ceph stores
- [local-repairs](local-repairs.md): Building and writing repairs on their own hosts
- [plan-check](plan-check.md): Checking the plan before it is sealed
- [planner-memory](planner-memory.md): The planner's memory for one large file or directory
- [planner-shuffles](planner-shuffles.md): What the planner shuffles
- [shortcuts](shortcuts.md): Shortcuts

## The engine and the store

- [agent-discovery](agent-discovery.md): How an idle agent finds a job
- [engine-coordination](engine-coordination.md): Who commits, and how messages travel
- [engine-shuffle](engine-shuffle.md): Sorted runs and the shuffle
- [failure-at-the-peak](failure-at-the-peak.md): Failures while all hosts are busy
- [rados-client](rados-client.md): The RADOS client
- [scratch-pool](scratch-pool.md): A pool for scratch data
- [stage-durations](stage-durations.md): Durations across coordinators
- [store-windows](store-windows.md): Windows per OSD, and the work outside stages

## Publication, fencing and reopening

- [client-check](client-check.md): Every reopening needs the operator's answer about former clients
- [client-fencing](client-fencing.md): Fencing the former clients
- [write-fencing](write-fencing.md): Fencing the writes to the filesystem
- [outside-writers](outside-writers.md): Writers other than the job
- [mds-interlock](mds-interlock.md): Keeping an MDS out after a mount has written
- [mds-map-evidence](mds-map-evidence.md): Ranks and pools that the MDS map lacks
- [unusable-mds-maps](unusable-mds-maps.md): MDS maps under which a rank gets no daemon
- [initial-journal-event](initial-journal-event.md): Journals that a stock MDS replays
- [stock-mds-limits](stock-mds-limits.md): Trees that are consistent and still unusable

## Jobs and their replacement

- [job-identity](job-identity.md): Which earlier job a command continues
- [job-replacement](job-replacement.md): Replacing a half-published job
- [half-written-moves](half-written-moves.md): Half-written moves
- [inherited-findings](inherited-findings.md): Findings of a replaced job
- [successor-design](successor-design.md): What a job inherits from a half-published one

## The mount

- [mount](mount.md): The mount
- [mount-writes](mount-writes.md): Interrupted and refused writes of the mount

## Backups and restored attributes

- [backup-design](backup-design.md): Backing up a filesystem in service
- [backup-restoration](backup-restoration.md): What a backup may bring back
- [access-inference](access-inference.md): Inferring access after the repair
- [listing-matching](listing-matching.md): Matching a listing with the lost inodes
- [live-changes](live-changes.md): Changing attributes while users work

## Commands, packages and Ceph releases

- [agent-specifications](agent-specifications.md): Starting agents under cephadm and Rook
- [create-keys](create-keys.md): Creating the keys
- [missing-configuration](missing-configuration.md): No ceph.conf and no monitor address
- [preflight-and-progress](preflight-and-progress.md): Preflight and progress
- [summary-and-report](summary-and-report.md): The summary and the report
- [packaging](packaging.md): Packages, keys and golden jobs
- [portable-program](portable-program.md): One program for every distribution
- [librados-interface](librados-interface.md): librados' C++ interface, and untested releases
- [newer-releases](newer-releases.md): Ceph 19 to 21, without running them

## Speed and scale

- [skewed-filesystems](skewed-filesystems.md): Memory and time of six shapes at two sizes
- [one-host-time](one-host-time.md): Where the time goes on one host
- [baseline](baseline.md): The baseline
- [cost-of-the-fixes](cost-of-the-fixes.md): What the fixes since 0.2.0 cost
- [host-simulation](host-simulation.md): Measuring and simulating many hosts
- [many-hosts](many-hosts.md): From 12 hosts to 1,000
- [rehearsal](rehearsal.md): Rehearsing the run on 1,000 hosts
- [thousand-hosts](thousand-hosts.md): 200 million objects on 496 hosts, where the time goes, and the projection
- [second-full-run](second-full-run.md): Halving the full-size recovery, and the current projection
- [replica-digests](replica-digests.md): Digesting every metadata copy on its own host
- [replica-scan](replica-scan.md): Scanning a failed agent's PGs from their replicas
- [fault-costs](fault-costs.md): What the faults cost apart from the scan
- [pg-survey](pg-survey.md): Asking every PG
- [journal-outlines](journal-outlines.md): Dividing a long journal among hosts
- [ancestor-lookups](ancestor-lookups.md): Lookups of directory rows
- [planner-barriers](planner-barriers.md): Serial rounds and barriers of the planner
- [publication-time](publication-time.md): The time of the publication
- [stock-comparison](stock-comparison.md): A fair time for the stock procedure
- [synthetic-benchmarks](synthetic-benchmarks.md): 200 million objects and 3.2 billion files on the synthetic store
- [synthetic-costs](synthetic-costs.md): Our own CPU, bytes and memory per object
- [unreleased-redesign](unreleased-redesign.md): The redesign that did not ship

## Tests and the lab

- [wide-workload](wide-workload.md): The widened feature workload, and what it finds
- [ci-time](ci-time.md): The time of CI, and tests that depend on the host's speed
- [fault-tests](fault-tests.md): Scripted faults on real Ceph
- [flaky-tests](flaky-tests.md): Tests that fail at random, by kind
- [ground-truth](ground-truth.md): Ground truth without stored state
- [lab-cluster](lab-cluster.md): One real cluster per test
- [lab-cost](lab-cost.md): A cheaper lab that survives host failures
- [promise-check](promise-check.md): The independent promise check
- [random-workload](random-workload.md): Judging a recovery by an MDS that has defects of its own
- [sequence-simulation](sequence-simulation.md): Simulating sequences of commands
- [simulation](simulation.md): Deterministic simulation
- [stock-defects](stock-defects.md): Defects of Ceph 16.2.15 that affect the tests

## Reviews

- [assumptions-review](assumptions-review.md): Review of the assumptions about Ceph and FUSE
- [review-of-changed-tests](review-of-changed-tests.md): Review of the tests that changed after 0.4.0
- [design-review](design-review.md): Design review
- [source-structure](source-structure.md): Rules apart from I/O, and typed datasets
- [new-user-trial](new-user-trial.md): New-user trial
- [oracle-review](oracle-review.md): Findings that excused real losses
- [testers-of-the-fixes](testers-of-the-fixes.md): The testers of the first fixes after 0.4.0

## Bugs

### Names, renames and versions

[access-change-of-next-inode](bug-access-change-of-next-inode.md), [alternate-names](bug-alternate-names.md), [changed-btime](bug-changed-btime.md),
[corrupt-mdsdir-backtrace](bug-corrupt-mdsdir-backtrace.md), [cycle-before-cut](bug-cycle-before-cut.md), [damaged-backtrace-version](bug-damaged-backtrace-version.md),
[damaged-inode-version](bug-damaged-inode-version.md), [damaged-version-bytes](bug-damaged-version-bytes.md),
[departed-inode-without-objects](bug-departed-inode-without-objects.md), [directory-renamed-back](bug-directory-renamed-back.md),
[duplicated-primary-dentry](bug-duplicated-primary-dentry.md), [export-of-sibling-fragment](bug-export-of-sibling-fragment.md),
[false-lost-dirfrag](bug-false-lost-dirfrag.md), [fnode-ahead-of-entries](bug-fnode-ahead-of-entries.md),
[fnode-version-with-lost-import](bug-fnode-version-with-lost-import.md), [injected-dentries](bug-injected-dentries.md),
[move-into-lost-dirfrag](bug-move-into-lost-dirfrag.md), [obsolete-peer-rename](bug-obsolete-peer-rename.md), [outdated-journal-copy](bug-outdated-journal-copy.md),
[peer-rename-of-file](bug-peer-rename-of-file.md), [pending-backtrace](bug-pending-backtrace.md), [renames-after-data-scan](bug-renames-after-data-scan.md),
[second-recovery-statistics](bug-second-recovery-statistics.md), [shared-number-of-private-file](bug-shared-number-of-private-file.md),
[uncommitted-peer-rename](bug-uncommitted-peer-rename.md), [unknown-rename-destination](bug-unknown-rename-destination.md), [users-lost-found](bug-users-lost-found.md)

### Deleted files and hard links

[ctime-of-rolled-back-link](bug-ctime-of-rolled-back-link.md), [hard-link-removed-in-lost-journal](bug-hard-link-removed-in-lost-journal.md),
[imported-link-beside-removed-link](bug-imported-link-beside-removed-link.md), [link-removed-by-outdated-count](bug-link-removed-by-outdated-count.md),
[live-directory-in-deleted-directory](bug-live-directory-in-deleted-directory.md), [live-file-called-deleted](bug-live-file-called-deleted.md),
[live-file-called-leaked](bug-live-file-called-leaked.md), [live-file-in-deleted-directory](bug-live-file-in-deleted-directory.md),
[peer-link-in-purged-directory](bug-peer-link-in-purged-directory.md), [possibly-deleted-access](bug-possibly-deleted-access.md),
[promoted-link-duplicates-inode](bug-promoted-link-duplicates-inode.md), [purged-before-export](bug-purged-before-export.md),
[purged-directory-counts-as-damage](bug-purged-directory-counts-as-damage.md), [purged-entry-of-removed-directory](bug-purged-entry-of-removed-directory.md),
[removed-directory-cancels-departed-file](bug-removed-directory-cancels-departed-file.md), [removed-peer-link](bug-removed-peer-link.md),
[replaced-file-with-link](bug-replaced-file-with-link.md)

### File sizes, data and times

[append-after-rebuilt-size](bug-append-after-rebuilt-size.md), [converted-inline-data](bug-converted-inline-data.md), [deep-scrubbed-append](bug-deep-scrubbed-append.md),
[erasure-coded-full-object](bug-erasure-coded-full-object.md), [erasure-coded-last-object](bug-erasure-coded-last-object.md),
[erasure-coded-overwrite](bug-erasure-coded-overwrite.md), [explicit-mtime-of-open-file](bug-explicit-mtime-of-open-file.md),
[finished-truncation](bug-finished-truncation.md), [hidden-truncate-sequence](bug-hidden-truncate-sequence.md), [leftover-objects](bug-leftover-objects.md),
[lost-inline-data](bug-lost-inline-data.md), [lost-leading-objects-in-namespace](bug-lost-leading-objects-in-namespace.md), [open-file-mtime](bug-open-file-mtime.md),
[probed-object-in-namespace](bug-probed-object-in-namespace.md), [rebuilt-size-after-truncation](bug-rebuilt-size-after-truncation.md),
[recreated-first-object](bug-recreated-first-object.md), [sparse-file-in-namespace](bug-sparse-file-in-namespace.md), [stray-truncation](bug-stray-truncation.md),
[unreported-absent-objects](bug-unreported-absent-objects.md), [whiteout-truncate-sequence](bug-whiteout-truncate-sequence.md),
[writes-after-rebuilt-size](bug-writes-after-rebuilt-size.md), [xattr-write-before-failed-start](bug-xattr-write-before-failed-start.md)

### Layouts, pools and foreign objects

[backtrace-in-old-pool](bug-backtrace-in-old-pool.md), [corrupt-layout](bug-corrupt-layout.md),
[deleted-pool-in-layout](bug-deleted-pool-in-layout.md), [foreign-data-objects](bug-foreign-data-objects.md), [invented-ranks](bug-invented-ranks.md),
[layout-of-old-pool](bug-layout-of-old-pool.md), [locator-key](bug-locator-key.md), [lost-object-in-second-pool](bug-lost-object-in-second-pool.md),
[partial-directory-layout](bug-partial-directory-layout.md), [reassigned-data-pool](bug-reassigned-data-pool.md),
[rebuilt-directory-layout](bug-rebuilt-directory-layout.md), [renamed-filesystem-pool](bug-renamed-filesystem-pool.md),
[shared-data-pool](bug-shared-data-pool.md), [untrusted-backtraces](bug-untrusted-backtraces.md), [zero-layout](bug-zero-layout.md)

### Journals and purge queues

[abandoned-purge-queue](bug-abandoned-purge-queue.md), [committed-rename-after-reset](bug-committed-rename-after-reset.md),
[damaged-journal-pointer](bug-damaged-journal-pointer.md), [deep-scrubbed-journal](bug-deep-scrubbed-journal.md),
[discarded-journal-entries](bug-discarded-journal-entries.md), [foreign-journal-without-copies](bug-foreign-journal-without-copies.md),
[foreign-purge-queue](bug-foreign-purge-queue.md), [journal-expire-position](bug-journal-expire-position.md),
[journal-header-object-size](bug-journal-header-object-size.md), [journal-in-backup-inode](bug-journal-in-backup-inode.md),
[journal-of-other-filesystem](bug-journal-of-other-filesystem.md), [leftovers-of-journal-reset](bug-leftovers-of-journal-reset.md),
[overwritten-journal-tail](bug-overwritten-journal-tail.md), [own-journal-refused](bug-own-journal-refused.md),
[queued-purge-of-inactive-rank](bug-queued-purge-of-inactive-rank.md), [rank-stopped-by-reset](bug-rank-stopped-by-reset.md),
[reset-after-rmdir](bug-reset-after-rmdir.md), [reverted-journal-after-undo](bug-reverted-journal-after-undo.md),
[rewrite-after-journal-reset](bug-rewrite-after-journal-reset.md), [spliced-journal](bug-spliced-journal.md)

### Memory and time

[copies-of-computing-tasks](bug-copies-of-computing-tasks.md), [hard-link-costs](bug-hard-link-costs.md), [journal-memory](bug-journal-memory.md),
[long-cycle](bug-long-cycle.md), [long-scan](bug-long-scan.md), [memory-of-large-dirfrags](bug-memory-of-large-dirfrags.md),
[open-file-table-memory](bug-open-file-table-memory.md), [oversized-xattrs](bug-oversized-xattrs.md), [rebuilt-directory-memory](bug-rebuilt-directory-memory.md),
[restore-memory](bug-restore-memory.md), [row-without-location](bug-row-without-location.md), [scattered-inode-numbers](bug-scattered-inode-numbers.md),
[serial-settlement](bug-serial-settlement.md), [slow-journal-copies](bug-slow-journal-copies.md), [sparse-file-planning](bug-sparse-file-planning.md)

### Agents, monitors and OSDs

[adopted-revoked-run](bug-adopted-revoked-run.md), [agent-without-monitors](bug-agent-without-monitors.md), [broken-agent](bug-broken-agent.md),
[changed-monitor-map](bug-changed-monitor-map.md), [class-rate-limit](bug-class-rate-limit.md), [client-of-hung-monitor](bug-client-of-hung-monitor.md),
[count-in-undersized-pg](bug-count-in-undersized-pg.md), [crashed-agents-lengthen-timeouts](bug-crashed-agents-lengthen-timeouts.md),
[damaged-manifest](bug-damaged-manifest.md), [damaged-primary-table](bug-damaged-primary-table.md), [damaged-replica-table](bug-damaged-replica-table.md),
[descriptor-limit](bug-descriptor-limit.md), [hard-descriptor-limit](bug-hard-descriptor-limit.md), [late-creation-after-reopening](bug-late-creation-after-reopening.md),
[late-manager-reply](bug-late-manager-reply.md), [late-statistics](bug-late-statistics.md), [manager-tick](bug-manager-tick.md),
[outdated-osd-map](bug-outdated-osd-map.md), [overwritten-class-file](bug-overwritten-class-file.md), [partly-cut-off-coordinator](bug-partly-cut-off-coordinator.md),
[pg-split-during-scan](bug-pg-split-during-scan.md), [primary-behind-scanned-replica](bug-primary-behind-scanned-replica.md),
[reads-without-deadline](bug-reads-without-deadline.md), [repair-at-metadata-quota](bug-repair-at-metadata-quota.md), [replaced-bad-primary](bug-replaced-bad-primary.md),
[replica-data](bug-replica-data.md), [replica-digest-memory](bug-replica-digest-memory.md), [replica-read-abort](bug-replica-read-abort.md),
[scanned-copy-not-compared](bug-scanned-copy-not-compared.md), [slow-manager-statistics](bug-slow-manager-statistics.md),
[small-max-write-size](bug-small-max-write-size.md), [stale-visible-stages](bug-stale-visible-stages.md), [unchanged-bad-copy](bug-unchanged-bad-copy.md),
[uncounted-primary](bug-uncounted-primary.md), [uncounted-replica](bug-uncounted-replica.md), [unfinished-authentication](bug-unfinished-authentication.md),
[unfound-with-manager-timeout](bug-unfound-with-manager-timeout.md), [unreachable-monitor](bug-unreachable-monitor.md),
[unread-copy-overwritten](bug-unread-copy-overwritten.md), [wait-after-recreated-pg](bug-wait-after-recreated-pg.md), [write-size](bug-write-size.md)

### Fencing, outside writes and reopening

[abort-of-registered-rank](bug-abort-of-registered-rank.md), [answer-of-refused-command](bug-answer-of-refused-command.md), [clean-stop](bug-clean-stop.md),
[cleared-blocklist](bug-cleared-blocklist.md), [client-reconnected-before-answer](bug-client-reconnected-before-answer.md),
[clients-of-legacy-journal](bug-clients-of-legacy-journal.md), [failover-after-clean-stop](bug-failover-after-clean-stop.md),
[interrupted-activation](bug-interrupted-activation.md), [interrupted-rank-registration](bug-interrupted-rank-registration.md),
[later-session-blocklisted](bug-later-session-blocklisted.md), [long-blocklist-entries](bug-long-blocklist-entries.md), [mds-in-mid-job](bug-mds-in-mid-job.md),
[object-lost-after-scan](bug-object-lost-after-scan.md), [outlived-activation](bug-outlived-activation.md),
[outside-write-after-own-writes](bug-outside-write-after-own-writes.md), [registration-with-standby-replay](bug-registration-with-standby-replay.md),
[rollback-after-clean-stop](bug-rollback-after-clean-stop.md), [split-taken-for-outside-write](bug-split-taken-for-outside-write.md),
[unversioned-pg-changes](bug-unversioned-pg-changes.md)

### Replaced jobs and earlier plans

[appended-fields-without-version](bug-appended-fields-without-version.md), [backtrace-before-dentry](bug-backtrace-before-dentry.md),
[cleanup-lost-last-writers](bug-cleanup-lost-last-writers.md), [damage-hidden-by-repair](bug-damage-hidden-by-repair.md),
[differences-of-successors](bug-differences-of-successors.md), [earlier-plans](bug-earlier-plans.md),
[fnode-version-of-partial-undo](bug-fnode-version-of-partial-undo.md), [former-stray-after-interrupted-publication](bug-former-stray-after-interrupted-publication.md),
[kept-inferred-owners](bug-kept-inferred-owners.md), [kept-repair-ended-the-incident](bug-kept-repair-ended-the-incident.md),
[old-journal-after-replacement](bug-old-journal-after-replacement.md), [options-of-earlier-release](bug-options-of-earlier-release.md),
[overwritten-mount-write](bug-overwritten-mount-write.md), [owner-set-after-inference](bug-owner-set-after-inference.md),
[partial-purge-after-restart](bug-partial-purge-after-restart.md), [partial-snapshot-repair](bug-partial-snapshot-repair.md),
[partly-restored-pg](bug-partly-restored-pg.md), [plan-of-earlier-build](bug-plan-of-earlier-build.md), [queued-purge-after-restart](bug-queued-purge-after-restart.md),
[queued-purge-with-unpublished-directory](bug-queued-purge-with-unpublished-directory.md), [reads-for-inherited-findings](bug-reads-for-inherited-findings.md),
[refusal-converts-job](bug-refusal-converts-job.md), [stale-job-drops-options](bug-stale-job-drops-options.md), [tied-dentries](bug-tied-dentries.md),
[undone-damage-after-replacement](bug-undone-damage-after-replacement.md), [unswitched-writes](bug-unswitched-writes.md), [upgraded-agent](bug-upgraded-agent.md),
[vanishing-inherited-losses](bug-vanishing-inherited-losses.md)

### Damaged job state, and finding the job

[control-record-upgraded](bug-control-record-upgraded.md), [corrupt-control-record](bug-corrupt-control-record.md),
[corrupt-counter-in-other-pool](bug-corrupt-counter-in-other-pool.md), [corrupt-default-state-pool](bug-corrupt-default-state-pool.md),
[corrupt-job-in-default-pool](bug-corrupt-job-in-default-pool.md), [corrupt-job-parameters](bug-corrupt-job-parameters.md),
[corrupt-move-log](bug-corrupt-move-log.md), [corrupt-orphan](bug-corrupt-orphan.md), [corrupt-orphan-and-copy](bug-corrupt-orphan-and-copy.md),
[corrupt-orphan-copy](bug-corrupt-orphan-copy.md), [damaged-job-counter](bug-damaged-job-counter.md), [damaged-job-state](bug-damaged-job-state.md),
[damaged-version-digit](bug-damaged-version-digit.md), [inferred-owner-of-orphan](bug-inferred-owner-of-orphan.md),
[job-in-earlier-state-pool](bug-job-in-earlier-state-pool.md), [large-job-counter](bug-large-job-counter.md),
[lost-control-of-kept-repair](bug-lost-control-of-kept-repair.md), [lost-job-object](bug-lost-job-object.md),
[lost-job-object-in-other-pool](bug-lost-job-object-in-other-pool.md), [lost-job-object-of-kept-repair](bug-lost-job-object-of-kept-repair.md),
[lost-mount-state](bug-lost-mount-state.md), [lost-orphan-directory](bug-lost-orphan-directory.md), [merged-undo-images](bug-merged-undo-images.md),
[pointer-after-finished-successor](bug-pointer-after-finished-successor.md),
[pointer-after-lost-control-object](bug-pointer-after-lost-control-object.md), [pointer-after-lost-job-object](bug-pointer-after-lost-job-object.md),
[publish-with-damaged-orphan](bug-publish-with-damaged-orphan.md), [restart-in-other-state-pool](bug-restart-in-other-state-pool.md),
[unfinished-job-hidden](bug-unfinished-job-hidden.md)

### Snapshots

[backtrace-of-snapshot-inode](bug-backtrace-of-snapshot-inode.md), [clone-read-at-removed-id](bug-clone-read-at-removed-id.md),
[clones-without-a-name](bug-clones-without-a-name.md), [cycle-in-snapshot](bug-cycle-in-snapshot.md), [damaged-last-snap](bug-damaged-last-snap.md),
[damaged-snap-realm](bug-damaged-snap-realm.md), [deleted-file-in-snapshot](bug-deleted-file-in-snapshot.md), [duplicate-snapshot-inode](bug-duplicate-snapshot-inode.md),
[exported-mkdir](bug-exported-mkdir.md), [finding-names-successor](bug-finding-names-successor.md), [foreign-clone-id](bug-foreign-clone-id.md),
[gap-between-old-inodes](bug-gap-between-old-inodes.md), [headerless-snapshot](bug-headerless-snapshot.md), [inferred-entry-realm](bug-inferred-entry-realm.md),
[inode-leaves-snapshot](bug-inode-leaves-snapshot.md), [journaled-rename-under-snapshot](bug-journaled-rename-under-snapshot.md),
[live-file-with-snapshot-backtrace](bug-live-file-with-snapshot-backtrace.md), [lost-clones-unreported](bug-lost-clones-unreported.md),
[lost-data-of-remote-snapshot-dentry](bug-lost-data-of-remote-snapshot-dentry.md), [lost-link-removal](bug-lost-link-removal.md),
[lost-snapshot-clones](bug-lost-snapshot-clones.md), [moved-file-access](bug-moved-file-access.md), [osd-map-removes-live-snapshot](bug-osd-map-removes-live-snapshot.md),
[peer-link-in-snapshot](bug-peer-link-in-snapshot.md), [possibly-deleted-in-snapshot](bug-possibly-deleted-in-snapshot.md),
[promoted-link-changes-snapshot](bug-promoted-link-changes-snapshot.md), [punched-file-in-snapshot](bug-punched-file-in-snapshot.md),
[purged-inode-of-invisible-snapshot](bug-purged-inode-of-invisible-snapshot.md), [queued-stray-truncation](bug-queued-stray-truncation.md),
[rebuilt-directory-in-snapshot](bug-rebuilt-directory-in-snapshot.md), [rebuilt-subvolume-links](bug-rebuilt-subvolume-links.md),
[removed-link-in-snapshot](bug-removed-link-in-snapshot.md), [removed-snapshot-ids](bug-removed-snapshot-ids.md),
[removed-snapshot-returns](bug-removed-snapshot-returns.md), [replica-discards-old-inodes](bug-replica-discards-old-inodes.md),
[rotated-snapshot-names](bug-rotated-snapshot-names.md), [second-snapshot-dentry](bug-second-snapshot-dentry.md),
[skipped-snapshot-ids-of-replaced-job](bug-skipped-snapshot-ids-of-replaced-job.md), [snap-table-replayed-twice](bug-snap-table-replayed-twice.md),
[snapshot-before-open](bug-snapshot-before-open.md), [snapshot-behind-table-gap](bug-snapshot-behind-table-gap.md),
[snapshot-id-reused-after-journal-reset](bug-snapshot-id-reused-after-journal-reset.md), [snapshot-loss-without-count](bug-snapshot-loss-without-count.md),
[snapshot-of-empty-directory-vanishes](bug-snapshot-of-empty-directory-vanishes.md), [snapshot-prepared-before-lost-tail](bug-snapshot-prepared-before-lost-tail.md),
[snapshot-repair-of-damaged-plan](bug-snapshot-repair-of-damaged-plan.md), [subvolume-hard-link](bug-subvolume-hard-link.md)

### Commands, advice and packages

[advice-in-summary-and-json](bug-advice-in-summary-and-json.md), [advice-with-reader-key](bug-advice-with-reader-key.md),
[advised-commands](bug-advised-commands.md), [advised-restart-options](bug-advised-restart-options.md), [client-host-name](bug-client-host-name.md),
[cluster-name-ignored](bug-cluster-name-ignored.md), [command-output](bug-command-output.md), [concurrent-commands](bug-concurrent-commands.md),
[conf-metavariables](bug-conf-metavariables.md), [device-access-scope](bug-device-access-scope.md), [hidden-wait-reason](bug-hidden-wait-reason.md),
[interrupt-in-pipeline](bug-interrupt-in-pipeline.md), [interrupted-restart](bug-interrupted-restart.md), [key-scope](bug-key-scope.md),
[metrics-path](bug-metrics-path.md), [old-librados](bug-old-librados.md), [package-without-known-issues](bug-package-without-known-issues.md),
[preflight-verdict](bug-preflight-verdict.md), [repeated-recover](bug-repeated-recover.md), [runbook-keys](bug-runbook-keys.md),
[space-estimate](bug-space-estimate.md), [state-pool-settings](bug-state-pool-settings.md), [status-of-two-instants](bug-status-of-two-instants.md),
[stretch-state-pool](bug-stretch-state-pool.md), [subtree-renamed-by-mount](bug-subtree-renamed-by-mount.md)

### `verify`, `cleanup` and `undo`

[cleanup-after-deleted-predecessor](bug-cleanup-after-deleted-predecessor.md), [cleanup-after-lost-job-object](bug-cleanup-after-lost-job-object.md),
[cleanup-and-change-log](bug-cleanup-and-change-log.md), [cleanup-of-unserved-repair](bug-cleanup-of-unserved-repair.md),
[cleanup-races-with-resume](bug-cleanup-races-with-resume.md), [cleanup-with-reader-key](bug-cleanup-with-reader-key.md),
[late-placeholder](bug-late-placeholder.md), [objects-after-cleanup](bug-objects-after-cleanup.md), [reads-for-deleted-job](bug-reads-for-deleted-job.md),
[repeated-undo](bug-repeated-undo.md), [runbook-cleanup-of-unplanned-job](bug-runbook-cleanup-of-unplanned-job.md),
[undo-after-clean-stop](bug-undo-after-clean-stop.md), [undo-removes-restored-data](bug-undo-removes-restored-data.md),
[verify-during-audit](bug-verify-during-audit.md), [verify-during-replacement](bug-verify-during-replacement.md),
[verify-false-success](bug-verify-false-success.md), [verify-state](bug-verify-state.md)

### Reports, `audit` and `explain`

[audit-export-size](bug-audit-export-size.md), [audit-former-paths](bug-audit-former-paths.md), [audit-into-shared-pipe](bug-audit-into-shared-pipe.md),
[audit-log-deleted](bug-audit-log-deleted.md), [explain-after-split](bug-explain-after-split.md), [explain-inherited-snapshot](bug-explain-inherited-snapshot.md),
[explain-snapshot-file](bug-explain-snapshot-file.md), [explain-with-corrupt-predecessor](bug-explain-with-corrupt-predecessor.md),
[false-findings-without-damage](bug-false-findings-without-damage.md), [false-intact-answers](bug-false-intact-answers.md), [false-no-damage](bug-false-no-damage.md),
[intact-after-later-rename](bug-intact-after-later-rename.md), [late-redo-time](bug-late-redo-time.md), [lookup-of-pasted-paths](bug-lookup-of-pasted-paths.md),
[lost-found-prefix](bug-lost-found-prefix.md), [middle-name](bug-middle-name.md), [missing-entry-counts](bug-missing-entry-counts.md),
[nested-bucket-paths](bug-nested-bucket-paths.md), [no-damage-after-export](bug-no-damage-after-export.md),
[no-damage-for-older-journal](bug-no-damage-for-older-journal.md), [private-name-of-new-directory](bug-private-name-of-new-directory.md),
[private-names-in-split-reports](bug-private-names-in-split-reports.md), [private-path-of-inherited-finding](bug-private-path-of-inherited-finding.md),
[readers-of-earlier-release](bug-readers-of-earlier-release.md), [report-files](bug-report-files.md), [report-of-renamed-bucket](bug-report-of-renamed-bucket.md),
[report-of-replaced-job](bug-report-of-replaced-job.md), [report-omits-undecryptable-files](bug-report-omits-undecryptable-files.md),
[report-with-intact-predecessor](bug-report-with-intact-predecessor.md), [split-report-time](bug-split-report-time.md),
[summary-omits-replaced-job](bug-summary-omits-replaced-job.md), [verdict-of-older-journal](bug-verdict-of-older-journal.md)

### The mount

[append-after-truncate-size](bug-append-after-truncate-size.md), [clock-offset](bug-clock-offset.md), [failsafe-ratio](bug-failsafe-ratio.md),
[mixed-view-after-replacement](bug-mixed-view-after-replacement.md), [mount-accounted-directory-mtime](bug-mount-accounted-directory-mtime.md),
[mount-append-after-deep-scrub](bug-mount-append-after-deep-scrub.md), [mount-append-after-takeover](bug-mount-append-after-takeover.md),
[mount-cache-before-plan](bug-mount-cache-before-plan.md), [mount-damaged-replaced-plan](bug-mount-damaged-replaced-plan.md),
[mount-deep-directory-after-replacement](bug-mount-deep-directory-after-replacement.md),
[mount-deleted-file-after-journal-reset](bug-mount-deleted-file-after-journal-reset.md), [mount-directory-mtime](bug-mount-directory-mtime.md),
[mount-empty-file-layout](bug-mount-empty-file-layout.md), [mount-erasure-coded](bug-mount-erasure-coded.md),
[mount-explicit-directory-mtime](bug-mount-explicit-directory-mtime.md), [mount-file-grown-after-snapshot](bug-mount-file-grown-after-snapshot.md),
[mount-former-writer](bug-mount-former-writer.md), [mount-fragment-limit](bug-mount-fragment-limit.md),
[mount-fsync-after-dropped-data](bug-mount-fsync-after-dropped-data.md), [mount-hard-link-during-replacement](bug-mount-hard-link-during-replacement.md),
[mount-hard-links](bug-mount-hard-links.md), [mount-hides-lost-object](bug-mount-hides-lost-object.md),
[mount-hides-outside-write](bug-mount-hides-outside-write.md), [mount-impossible-transaction](bug-mount-impossible-transaction.md),
[mount-inline-data](bug-mount-inline-data.md), [mount-killed-before-digest](bug-mount-killed-before-digest.md),
[mount-large-truncation](bug-mount-large-truncation.md), [mount-move-after-replacement](bug-mount-move-after-replacement.md),
[mount-mtime-of-unlisted-directory](bug-mount-mtime-of-unlisted-directory.md), [mount-no-write-back](bug-mount-no-write-back.md),
[mount-outdated-permissions](bug-mount-outdated-permissions.md), [mount-outdated-size](bug-mount-outdated-size.md),
[mount-overwrites-snapshot](bug-mount-overwrites-snapshot.md), [mount-parent-of-moved-directory](bug-mount-parent-of-moved-directory.md),
[mount-partial-truncation](bug-mount-partial-truncation.md), [mount-partly-purged-file](bug-mount-partly-purged-file.md),
[mount-pending-transaction](bug-mount-pending-transaction.md), [mount-private-names](bug-mount-private-names.md),
[mount-published-directory-mtime](bug-mount-published-directory-mtime.md), [mount-purged-file](bug-mount-purged-file.md),
[mount-read-during-truncation](bug-mount-read-during-truncation.md), [mount-refused-creation](bug-mount-refused-creation.md),
[mount-remaining-link-during-replacement](bug-mount-remaining-link-during-replacement.md), [mount-removed-directory](bug-mount-removed-directory.md),
[mount-removed-later-object](bug-mount-removed-later-object.md), [mount-replaced-hard-link](bug-mount-replaced-hard-link.md),
[mount-rmdir-nonempty](bug-mount-rmdir-nonempty.md), [mount-root-chmod-timeout](bug-mount-root-chmod-timeout.md),
[mount-size-after-takeover](bug-mount-size-after-takeover.md), [mount-size-before-data](bug-mount-size-before-data.md),
[mount-sparse-deleted-file](bug-mount-sparse-deleted-file.md), [mount-sparse-file-with-clone](bug-mount-sparse-file-with-clone.md),
[mount-stale-read-ahead](bug-mount-stale-read-ahead.md), [mount-state-of-erasure-coded-file](bug-mount-state-of-erasure-coded-file.md),
[mount-stray-prior-path](bug-mount-stray-prior-path.md), [mount-suspended-read](bug-mount-suspended-read.md), [mount-two-views](bug-mount-two-views.md),
[mount-undo-after-failed-rmdir](bug-mount-undo-after-failed-rmdir.md), [mount-unexplained-refusal](bug-mount-unexplained-refusal.md),
[mount-unlink-after-reintegration](bug-mount-unlink-after-reintegration.md), [mount-whiteout](bug-mount-whiteout.md),
[two-names-in-mount](bug-two-names-in-mount.md)

### Backups and `restore-attributes`

[backup-during-split](bug-backup-during-split.md), [backup-identity](bug-backup-identity.md), [backup-of-damaged-metadata](bug-backup-of-damaged-metadata.md),
[backup-of-moved-inode](bug-backup-of-moved-inode.md), [first-backup-fixes](bug-first-backup-fixes.md),
[inference-after-mount-changes](bug-inference-after-mount-changes.md), [latest-backup-order](bug-latest-backup-order.md),
[listing-below-changed-acl](bug-listing-below-changed-acl.md), [listing-gives-wrong-access](bug-listing-gives-wrong-access.md),
[names-that-do-not-return](bug-names-that-do-not-return.md), [outdated-source-gives-access](bug-outdated-source-gives-access.md),
[restore-after-replaced-job](bug-restore-after-replaced-job.md), [restore-ends-at-one-inode](bug-restore-ends-at-one-inode.md),
[source-precedence](bug-source-precedence.md), [symlink-replacement-race](bug-symlink-replacement-race.md), [unlisted-empty-directory](bug-unlisted-empty-directory.md),
[users-changes-during-restore](bug-users-changes-during-restore.md)

### The tests themselves

[intermittent-setups](bug-intermittent-setups.md), [simulation-oracle](bug-simulation-oracle.md), [journal-record-order](bug-journal-record-order.md),
[oracle-lacks-rollback-records](bug-oracle-lacks-rollback-records.md), [reconnected-client-in-fencing-test](bug-reconnected-client-in-fencing-test.md),
[split-awaited-before-it-is-stored](bug-split-awaited-before-it-is-stored.md), [untested-thaw](bug-untested-thaw.md)
