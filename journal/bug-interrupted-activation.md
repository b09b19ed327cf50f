# After an interrupted `publish`, `--keep-offline` reopened, and `--restart` rolled nothing back (OPS-1, OPS-2, OPS-10a)

**Found by** a model, as tester of the operator's tools.

**Symptom.** `publish` was interrupted while it waited for an MDS daemon. `publish --keep-offline` then started the MDS without a
question, and `--restart --infer-owners` finished the old job and inferred nothing. `status` also omitted that an offline repair was stale.

**Cause.** The phase `activating` was taken as proof that an MDS had run.

**Fix.** The MDS map decides. If no MDS has run, `--keep-offline` restores the fence and the interlock, and `--restart` rolls back.
Otherwise `--keep-offline` is refused, and the repair is kept.

**Cost.** None.

**Tests.** `test_keep_offline.py`, `test_status_of_an_offline_repair_is_stale_after_an_mds_has_run`.
