# In an erasure-coded pool, an overwrite still zeroed the end of some recovered files

**Found by** a developer, a model, who read [the first fix](bug-erasure-coded-overwrite.md). A reviewer, also a model, noted that the
[fix for striped sizes](bug-rebuilt-size-after-truncation.md) had brought one case back, with no test.

**How it showed.** A file's last 1,300 bytes read correctly after the recovery. After a client had overwritten 6 of them, the
others were zeros. Four kinds of file did so on Ceph 16: a striped one that was truncated inside a hole, one that was truncated inside
a trailing hole, one with a later object punched out under a snapshot, and a grown one with `data-unreferenced`.

**Cause.** Each gets a `truncate_seq` that its last object with data lacks, so the OSD combines the first write with a truncation.

**Fix.** The MDS sends that truncation by itself, as it becomes active. The dentry gets a `truncate_from` of the size plus 1, and the
fresh journal a `truncate_start` event, as for an interrupted truncation. The finding is `truncate-scheduled`.

**Wrong guess.** The first fix rejected this, because the event "would have to list every rebuilt file". Since that fix, a file
whose last object has the highest sequence needs none, which leaves only these kinds.

**Cost.** A new finding code. The MDS cuts hidden bytes beyond the size in the last object set, which otherwise stayed until the
first write there. Later object sets are unchanged. The scan records the pools' types in a new dataset, so a job that 0.3.0 has
scanned schedules no truncation unless it is restarted.

**What remained.** The same happened in [an earlier, full object](bug-erasure-coded-full-object.md).

**Tests.** `test_erasure_coded_last_object.py`. `EmptiedObjectTest` has the three nearest cases that need no truncation.
