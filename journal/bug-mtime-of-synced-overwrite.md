# An open file keeps its old mtime after a change and fdatasync

**Found by** a tester, a model, who compared 192 histories of open files before and after [a fix](bug-explicit-mtime-of-open-file.md).
That fix introduced it.

**How it shows.** After an undamaged crash, a file has its new contents and its old mtime. Either its times were once set, and it was
overwritten and renamed, which gives `mtime-uncertain`. Or its object 0 was punched out, which does not.

**Cause.** `has_unrecorded_mtime` ignores writes before the ctime if the times were ever set, but a rename raises the ctime without
recording them. `holds_file_data` ignores an emptied object.

**Fix.** Setting the times raises `time_warp_seq`. So the bound is the lowest ctime of the stored and journaled records that have the newest
record's value. An empty object counts like any other, if the file has data in some object.

**Rejected.** Comparing the records' mtimes needs no read of the stored dentry, but `touch -r` can restore the same mtime after a write.
Counting the empty object of a file without data would take the time of a client's permission check, which creates object 0.

**Limits.** If the journal is trimmed past the rename, a write before the times were set and one after it leave the same dentry and objects.
The file keeps its mtime, with `mtime-uncertain`. A hole that removes all data, or only whole later objects, leaves the mtime as replay does.

**Cost.** One read of the stored dentry for each journaled open file whose times were set.

**Tests.** The `overwrite_and_rename` and `punch_hole` cases of `test_mtime_of_synced_overwrite.py` failed before. `OpenFileHistoryTest` has
them without the race against the client's flush, and their neighbours.

The `trimmed_rename` case shows the first limit. It is expected to fail, unless the client flushes its mtime before the crash.
