# A rebuilt directory exceeded a low memory limit

**Found** by a model that tested the limits. With 190,000 files, a lost metadata pool and a limit of 64 MiB, `plan` took 198 MiB if one directory had 140,000 entries. The program alone takes 55 MiB.
[An earlier run](planner-memory.md#the-names-of-a-directory) with 10 million entries had taken 295 MiB under a limit of 256.

**Causes.**

- `build-objects` held each dirfrag as edits (816 bytes an entry, in a vector that doubles), as decoded dentries (1,312) and as bytes, all at once.
- tcmalloc keeps up to 32 MiB in its threads' caches, and keeps freed pages resident. The calls of `malloc_trim`, which released those between stages and after a large dirfrag, reach only glibc's unused heap.
- `trace-paths` kept a hash of each new entry of a directory, only to count them by leaf.

**Fix.** The builder frees each form while it makes the next. Under a limit below 512 MiB, the thread caches get a sixteenth of it, and free pages are released at once. `trace-paths` keeps a count for each leaf.

| Peak of `plan` on real Ceph 16, one run each | MiB | User + system CPU, s |
|---|---|---|
| Before | 179 | 21.4 + 2.3 |
| The builder frees early | 168 | 19.6 + 2.2 |
| And free pages are released | 145 | 18.3 + 2.7 |
| And the thread caches have 4 MiB | 114 | 17.5 + 3.6 |

**Wrong guess:** that the builder was most of it. The allocator was.

**Cost.** About 1 s of system time in that run, for page faults. With the default limit the allocator is unchanged.

**Limit.** Up to four dirfrags are still built whole at a time, at about 2.2 KiB an entry beyond their threads' budgets.

**Test.** `test_rebuilt_directory_memory.py`, which was an expected failure.
