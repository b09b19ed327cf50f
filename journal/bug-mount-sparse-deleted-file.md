# A published sparse file in lost+found/deleted gives ESTALE while a replacing job scans (open)

**Found by** a tester, a model, with random histories. No object was damaged.

**Steps.** A client unlinks a file that ends in a hole, and the MDS crashes before the purge. After `publish --subtree /`, the mount reads the file
in `lost+found/deleted`. After a mount's write and during the scan of `plan --restart`, each read that includes the hole gives ESTALE.

**Cause,** by reading. Before a plan, no entry is current, so `Filesystem::confirm_holes` asks `is_data_removed`. That finds the deletion in the
journal, which is reset only at the end of a publication. It ignores that a replaced job has published this name and size.

**Not fixed, and not yet tried.**

**Test.** `test_published_sparse_file_is_readable` in `test_mount_lost_found_after_replacement.py`, which is expected to fail except for its control.
