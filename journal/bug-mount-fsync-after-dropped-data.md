# `fsync` succeeded after the mount had dropped the data

**Found by** a tester, a model, with `test_client_fsync_after_dropped_data.py`. A program wrote while the data pool was at its quota, and started
a child process. Space returned. Its `write`, `fsync` and `close` succeeded, and the first record read as zeros.

**Cause.** The kernel sends FLUSH for every close of a duplicate, also at an exec or exit. That flush dropped the data and consumed the
handle's only report, which nobody saw.

**Fix.** `WriteErrors` counts the losses of an inode. A close reports them and consumes nothing. A `write` consumes only its own report, so `fsync` still
fails. A loss that no `fsync` has reported goes to that of a later handle, as long as the kernel keeps the inode: `echo >>file; sync file` ignores the close too.
Emptying the file forgets it. Data that is discarded with the last handle after a timeout counts as a loss too.

**Rejected.** Keeping the data until RELEASE: a close would then report an error for data that is stored a moment later, and a retried append would be doubled.

**Cost.** A program that has seen the error at `close`, and repeats the write without emptying the file, gets it once more from `fsync`.

**Test.** `test_mount_write_back.py`.
