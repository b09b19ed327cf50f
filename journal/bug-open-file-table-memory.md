# Full open file tables exceeded the memory limit

**Found** by a model that tested the limits, with `test_limits_open_file_table.py`. With 12 objects of 200,000 keys, 8 threads and a limit of 256 MiB, `recover` took 403 to 490 MiB
and `undo` 714 to 774 MiB. It needs no damage.

**Cause.** The task that makes the undo images read each object whole, and built one map before it split it. A part was limited only by the bytes of its keys and values.
An entry has about 70 of those, but `undo` holds it in several maps at once: the change, the read, the write and librados.

**Fix.** The pages of the omap go to a `PartSplitter`, which passes on each part when it is full. A system object's part has at most 4,096 entries. The same case takes 125 and 131 MiB.
Dirfrags are split as before, because one with a single part is published atomically.

**A second bug,** found by reading: parts sort by their serialized bytes, and the varint of index 256 sorts between those of 128 and 129. So an object of over 256 parts, formerly 768 MiB, got its header before
its other keys. Smaller parts would have brought that down to a million keys. Indexes from 128 on now have their groups of bits reversed. Readers only compare an index with 0, so stored plans are unaffected.

**Cost.** One more read for each system object of more than 1,024 keys, and 49 parts instead of 5 for a full object, each with a serial read in `recover`, and a read and a write in `undo`.

**Tests.** `test_open_file_table_memory.py`, which was an expected failure, and `ChangePartsTest`.
