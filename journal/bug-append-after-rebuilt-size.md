# A sparse file with a rebuilt size can gain zeros at the next crash (open)

**Found by** a tester, a model, with random writes and truncations before and after a recovery. It is a regression of the fix in
`bug-writes-after-rebuilt-size.md`.

**How it showed.** A second recovery reported `data-unreferenced` for undamaged files. After an append and a crash of the MDS,
stock replay gave such a file 8 MiB instead of 4 MiB and 108 bytes.

**Cause.** `find_min_truncate_size` gives the inode a `truncate_size` above its size, which no MDS does. The first write to the
last object extends that object to `truncate_size`, and each later probe takes the zeros for data.

**Not fixed, and not yet tried.** Raising the size itself to the end of the object set would keep both values equal.

**Test.** `test_append_after_rebuilt_size.py`, expected to fail.
