# Large dentries and full dirfrags exceeded the memory limit (INPUT-19, ENG-7)

**Found by** two testers, both models: 459 MiB under a limit of 128 MiB with xattrs of 60 KB, and 1,115 MiB under 1 GiB when 48 threads
rebuilt dirfrags of 8,000 entries.

**Causes.** The scan sized its omap pages for 1 KiB per dentry, and librados can limit a page only by its entry count. `build-objects`
holds a whole dirfrag on top of each thread's budget.

**Fix.** A dirfrag's first page assumes 64 KiB per dentry. Later pages use its largest dentry so far, and grow by at most a factor of 32.
At most 4 threads of a process build an object of more than 1,024 edits at a time, and each then calls `malloc_trim`.

**Failed.** 6 such threads without `malloc_trim` still peaked at 1,045 MiB.

**Rejected.** A higher minimum budget per thread: the output buffers grow with the budget, so the dirfrag would still come on top.

**Limit.** A page exceeds its share if all of the dirfrag's earlier dentries were small and its own are large.

**Cost.** More reads for each dirfrag with more entries than its first page, without the object class. Large dirfrags are rebuilt on at
most 4 cores of a host. Neither was timed.

**Tests.** `test_large_dentries.py`, `test_agent_memory.py`.
