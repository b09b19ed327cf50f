# The audit export after a total loss can fill the operator's disk (S11)

**Found by** a reviewer, a model, by reading.

**Measured** on real Ceph, once: 20,000 objects without a metadata pool gave 44,533 records and 21 MB of JSON, or 0.75 MB after `gzip`.
For 3.2 billion files that projects to 3.4 TB, or 120 GB.

**Result.** The code is unchanged. A full disk is no crash and loses nothing: `audit` exits with 1, and `cleanup` keeps refusing. The
size follows from one record for each decision, and a pipe already counts as an export. The runbook now gives the size.

**Rejected.** `| gzip` in the runbook's command: `audit` cannot see a failure of the compressor's last write, so `cleanup` could follow
an incomplete export.

**Test.** `test_failed_export_does_not_permit_cleanup`.
