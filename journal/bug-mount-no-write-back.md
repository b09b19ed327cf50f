# The mount never stored a write to an open file by itself

**Found by** a tester, a model, with `test_client_buffered_write.py`. A log line of any age was invisible to other mounts, and was lost at the reopening and at
SIGTERM, which exited with 0.

**Cause.** Only `fsync`, `close`, a read or 32 MiB of data flushed a file.

**Fix.** `WriteBack` flushes a file 0.25 to 0.5 s after its first buffered write, and all files when the session ends. It uses a pool of threads, so one file with a
dead OSD delays no other. Unlike a flush that a program waits for, it keeps the data that a full pool refuses, and tries again. A mount that ends with
unstored data names the inodes and exits with 1. The kernel now caches attributes for 0.5 s instead of 1 s, so that the sum stays at the promised 2 s.

**Cost.** A slow writer causes a flush every half second, and `fstat` reaches the mount twice as often. Neither was timed.

**Test.** `test_mount_write_back.py`.
