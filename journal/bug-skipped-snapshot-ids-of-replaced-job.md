# A replacing job reported a lost snapshot that never existed

**Found by** a tester, a model, who compared the reports of a job and its successor.

**Symptom.** A journal was lost, the mount created a file, and `--restart` replaced the job. The new job reported `snapshot-uncertain` for
snapshot 1048577, on a filesystem without snapshots.

**Cause.** `plan_snap_table` skips 2^20 ids after a lost journal. The mount writes dentries whose `first` follows them, but the
snapshot table is written only at reopening. The new job takes that `first` for evidence of a snapshot.

**Fix.** The mount's `first` follows the highest id in the evidence, as that of the planner's own new dentries does. No surviving snapshot
has a skipped id, so none gains an entry. The table still skips the ids.

**Rejected.** Passing each predecessor's skipped id to the new job. That fails once a predecessor's plan is lost.

**Cost.** One more field at the end of the plan summary.

**Test.** `test_skipped_snapshot_ids_of_replaced_job.py`.
