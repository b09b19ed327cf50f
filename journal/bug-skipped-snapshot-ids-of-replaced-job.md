# A replacing job reports a lost snapshot that never existed (open)

**Found by** a tester, a model, who compared the reports of a job and its successor.

**Symptom.** A journal was lost, the mount created a file, and `--restart` replaced the job. The new job reported `snapshot-uncertain` for
snapshot 1048577, on a filesystem without snapshots.

**Cause**, by reading. `plan_snap_table` skips 2^20 ids after a lost journal. The mount writes dentries whose `first` follows them, but the
snapshot table is written only at reopening. The new job takes that `first` for evidence of a snapshot.

**Test.** `test_skipped_snapshot_ids_of_replaced_job.py`.
