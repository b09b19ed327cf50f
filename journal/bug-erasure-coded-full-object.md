# In an erasure-coded pool, an overwrite zeroed the last stripe of a full object

**Found by** a developer, a model, by reading [an earlier fix](bug-erasure-coded-last-object.md). Both cases below reproduced at the first try.

**How it showed.** With k=3, a 4 MiB object ends inside a stripe. If the first write to it after a recovery ended in that stripe, the
file no longer had the expected contents. The file had never been truncated. It had either lost its attributes and had an object punched out under a
snapshot, or it had grown and had `data-unreferenced`.

**Cause.** The plan gave such files a `truncate_seq` that no object had, so the OSD combined the write with a truncation. An MDS sends
truncations only to the objects from a file's end on.

**Wrong guess.** That no read returns a whiteout's `truncate_seq`, so that it had to be assumed high. An OSD answers ENOENT early only if the request
has neither a write nor a cache operation. `cache_try_flush` without its lock flag is always rejected, and with FAILOK the next operation
returns the object's record.

**Fix.** The planner reads the whiteouts of a file that has data, and uses their sequence. If an OSD returns none, it is raised as before.
In an erasure-coded pool, foreign data beyond a full object no longer raises it. That data stays as reachable as it was before the
damage, and as it is for a file that keeps its size. The data of a second file with the same inode number is still hidden.

**Cost.** One read for each such whiteout.

**Not ours.** A file that a client has shortened has this defect in stock Ceph, with or without a recovery.

**Tests.** `test_erasure_coded_full_object.py`. Its file `truncated` has a sequence that only a whiteout records.
