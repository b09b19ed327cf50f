# A sparse file with a rebuilt size could gain zeros at the next crash

**Found by** a tester, a model, with random writes and truncations before and after a recovery. It is a regression of the fix in
`bug-writes-after-rebuilt-size.md`.

**How it showed.** A second recovery reported `data-unreferenced` for undamaged files. After an append and a crash of the MDS,
stock replay gave such a file 8 MiB instead of 4 MiB and 108 bytes.

**Cause.** That fix gave the inode a `truncate_size` above its size, which no MDS does. The first write to the
last object extends that object to `truncate_size`, and each later probe takes the zeros for data.

**Fix.** `truncate_size` equals the size again. The size itself is raised, but only if an emptied later object proves the truncation.
A higher sequence in an earlier object is no proof, because the objects that the mount creates have none.

**Cost.** In an erasure-coded pool, a file that was truncated inside a trailing hole, and whose size is rebuilt, kept the
zeroed last stripe until [a later fix](bug-erasure-coded-last-object.md), which also ended the raising of sizes.

**Test.** `test_append_after_rebuilt_size.py`.
