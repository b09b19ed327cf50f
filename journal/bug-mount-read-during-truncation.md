# A reader on the writing mount got zeros during a rewrite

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

**What remains.** The kernel zeroes the end of the last page while a reader that has seen the old size copies it, as on ext4. A
request for only that page is also the same before and after the kernel has applied the size, and afterwards it must get zeros.

**Rejected.** `direct_io` avoids the page cache, but then a shared `mmap` fails. Nothing tells the mount when the kernel has applied
the size, so it cannot delay the reply until then.

**An attempt that was reverted.** The mount evicted the new last page before a truncation, and blocked requests for it until `/proc` showed
the calling thread asleep, which is after it has applied the size. With three processes that read in a loop, at a load average of 60 to 75,
15 reads had zeros during 1,522 truncations before, and none during 1,291 afterwards.

A tester then found that it hung. An eviction waits in the kernel for the page's write or read, which only the mount can answer. With a
dirty page of a shared mapping, the truncation took 2 s, and after a SIGTERM in that time, the mount and the caller stayed in state D.
Skipping mapped files would not suffice: by reading, a pending read of the page does the same. A hang is worse than ext4's behavior.

**Cost.** The space is freed up to 3 s later, and a read on another host gets the former bytes until it has the new size.

**Tests.** `test_mount_read_during_rewrite.py`, and in `FileSizeTest` the tests of the former bytes
and of the kernel's pages.
Three cases race a reader against the kernel's truncation of the last page, so they ignore the rest of that page. When they
checked all bytes, they were expected failures that could also pass, and so checked nothing. In CI, `truncated-in-last-page` failed in 6 of 6 runs,
`truncated-by-path` in 0 of 6, and the reader of cached pages in 1 of 2.
