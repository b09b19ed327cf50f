# A reader on the writing mount got zeros during a rewrite

**Found.** By a tester, a model. About 15% of the reads that overlapped an `O_TRUNC` returned zeros.

**Cause.** The kernel requests pages for its old size, and pads a short reply with zeros until it has applied the
truncation's reply.

**Fix.** A truncation stores the size at once, and leaves the objects to the file's next write or its last close. Until
then, requests for pages beyond the new size get the former bytes, which the kernel then drops.

**Other attempts.** Delaying the reply was rejected: nothing tells the mount when the kernel has applied the size.

**Cost.** The space is freed at that later point. A request that ends in the page of the new size still gets zeros beyond
it, as does a file that is opened between a `truncate(2)` and the kernel's update.

**Tests.** `test_mount_read_during_rewrite.py`, `FileSizeTest.PagesThatWereRequestedBeforeATruncationGetTheFormerBytes`.
