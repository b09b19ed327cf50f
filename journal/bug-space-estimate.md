# The preflight's space estimate was too low for large files

**Found by** a tester, a model, after a total loss with 19 objects per file.

**Cause.** The estimate counted 300 bytes per inode, but the scan also stores a record of each later object.

**Fix.** It adds 36 bytes for each of those.

**Test.** `test_space_estimate_after_a_total_loss_with_large_files`.
