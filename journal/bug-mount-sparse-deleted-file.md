# A published sparse file in lost+found/deleted gives ESTALE while a replacing job scans

**Found by** a tester, a model, with random histories. No object was damaged.

**Steps.** A client unlinks a file that ends in a hole, and the MDS crashes before the purge. After `publish --subtree /`, the mount reads the file
in `lost+found/deleted`. After a mount's write and during the scan of `plan --restart`, each read that includes the hole gives ESTALE.

**Cause,** by reading. Before a plan, no entry is current, so `Filesystem::confirm_holes` asks `is_data_removed`. That finds the deletion in the
journal, which is reset only at the end of a publication. It ignores that a replaced job has published this name and size.

**Kept as a limit.** It loses nothing and gives no wrong byte, and it ends with the plan. Trusting the replaced plan would be one more exception in
the rule that keeps a deleted file from reading as zeros.

**Test.** `test_published_sparse_file_is_readable_once_there_is_a_plan` asserts the ESTALE, and the bytes after the plan.
