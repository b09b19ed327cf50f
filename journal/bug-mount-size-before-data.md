# The mount stored a size before its data (MOUNT-5, REC-4, MOUNT-12)

**Found.** By two testers, both models. `tail -f` on a second mount printed zeros. An append that a full pool refused left
zeros in the file, and made other users' reads fail.

**Cause.** A flush committed the size first, never took it back, and kept refused extents buffered.

**Fix.** A flush logs a truncation back to the old size, writes the data, and commits the size in the write that removes
that entry. Refused extents are dropped, and each open descriptor reports that once. An append never starts beyond the
size. A reader that finds a hole rereads the inode, in case another mount has truncated the file.

**Other attempts.** With the logged rollback alone, 3 of 4,000 simulated seeds had data beyond the size: no truncation is
replayed after an early MDS start. The inode now gets a new `truncate_seq` before the data is written, so OSDs hide that
data. Then 6,000 seeds passed.

**Cost.** An extending flush takes one more log write, and the first one after an open another transaction. Data
that a full pool refused must be written again.

**Tests.** `test_mount_follow.py`, `test_mount_append_zeros.py`, `test_mount_full_pool.py`, `FileSizeTest`. The
simulation's model no longer accepts a size without its data.
