# A sparse file's leading hole is reported as `data-missing` (open in the first data pool)

**Found by** the feature workload, seed 83063 on Ceph 16. A file in the second data pool was written only beyond its first object. Its
dentry was stored, its backtrace was not, and the journal with that pending write was lost. Other files had lost objects in the PG of its
object 0.

**Cause.** After a journal loss, an absent object 0 counts as lost if its PG has lost objects, or is empty and lacks those of two files.

**Fix, for the other data pools.** The MDS writes a backtrace together with its copy in the first data pool. If the copy is absent, and its
PG is neither empty nor known to have lost objects, that write had not happened. The finding is then `data-uncertain`, as it is when a
journal has the pending write.

**Cost.** If both objects are lost with a journal, and nothing shows the loss in the first pool, the finding is `data-uncertain` too.

**Open, in the first data pool.** These histories leave the same dentry, no object 0 and no journal:

| History | Right finding |
|---|---|
| The file starts with a hole, a split stores its dentry, and the journal is lost before the MDS writes the backtrace | none |
| The file starts with data, everything is flushed, and the journal and the PG of object 0 are lost | `data-missing` |

The inode's `backtrace_version` is set when the write is requested, so it is the same in both. Reporting `data-uncertain` for both was
rejected: after the loss of a journal and of a data PG, the summary would count no lost bytes. The file's contents are right either way.
So the finding assumes the loss, and its detail says that the objects may be holes. The loss marker keeps that for later recoveries.

**Tests.** `AbsentBacktraceCopyTest`, and `test_unwritten_first_object.py`, which is expected to fail.
