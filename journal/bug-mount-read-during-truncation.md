# A reader on the writing mount got zeros during a rewrite (open in the kernel's part)

**Found.** By a tester, a model. About 15% of the reads that overlapped an `O_TRUNC` returned zeros.

**Causes and fixes.**

1. The kernel requests pages for its old size, and pads a short reply with zeros until it has applied the truncation's reply.
   So a truncation stores the size at once, and leaves the objects to the file's next write, or for 2 s. Until then, requests for
   pages beyond the new size get the former bytes, which the kernel then drops. The first fix cut a closed file's objects at once.
2. A write changes the kernel's pages before it reaches the mount. An open by another process dropped them in between, and they
   were read again with zeros beyond the former size. A plain append showed that too. So under the lease, an open now keeps the
   cached pages, unless Ceph has returned an error since they were last dropped.

The second cause was found only because fixing the first did not change the rate. Reads with zeros, from two readers that open and
read a file of 300,000 bytes in a loop, on Ceph 16 and Linux 7.3, on a heavily loaded host:

| The writer repeats | Before | With 1 | With 1 and 2 | ext4 |
|---|---|---|---|---|
| Truncate to 1,000, and rewrite | 109 of 1,915 | 100 of 2,347 | 0 of 1,974 | 2 of 320,367 |
| Truncate by 100, and rewrite | 5 of 2,158 | 23 of 1,872 | 0 of 1,368 | 33,285 of 314,549 |
| Append 10 bytes | 2 of 1,239 | Not run | 0 of 2,175 | Not run |

**A third cause.** The kernel zeroes the end of the new last page while a reader that has seen the old size copies it, as on ext4.
`LastPageGate` evicts that page before the truncation, and blocks requests for it until the kernel has applied the size. FUSE has no
message for that, but the calling thread applies it before it next sleeps, which `/proc` shows. With three processes that read in
a loop, at a load average of 60 to 75, 15 reads had zeros during 1,522 truncations before, and none during 1,291 afterwards.

**What remains,** by reading; none of it was seen after the fix.

- A reader takes the page just after the truncation, and is preempted before it reads the size, until a write has extended the file.
- A mount on another host learns the size from a `getattr`, which zeroes the page in the same way.
- The mount cannot see the caller in `/proc`, or the page is dirty in a shared mapping.

**Rejected.** `direct_io` avoids the page cache, but then a shared `mmap` fails with libfuse 3.14 or before Linux 6.6.

**Cost.** The space is freed up to 3 s later, and a read on another host gets the former bytes until it has the new size. The run above
did 15% fewer truncations in the same time. A truncation within a dirty page of a shared mapping waits 2 s for an eviction that cannot end.

**Tests.** `test_mount_read_during_rewrite.py`, of which three cases may fail, `LastPageGateTest`, and in `FileSizeTest` the tests of the
former bytes and of the kernel's pages.
