# An open file keeps its old mtime after a change and fdatasync (open)

**Found by** a tester, a model, who compared 192 histories of open files before and after [a fix](bug-explicit-mtime-of-open-file.md).
That fix introduced it.

**How it shows.** After an undamaged crash, a file has its new contents and its old mtime. Either its times were once set, and it was
overwritten and renamed, which gives `mtime-uncertain`. Or its object 0 was punched out, which does not.

**Cause.** `has_unrecorded_mtime` ignores writes before the ctime if the times were ever set, but a rename raises the ctime without
recording them. `holds_file_data` ignores an emptied object.

**Fix.** None yet.

**Test.** `test_mtime_of_synced_overwrite.py`. All cases but `overwrite` are expected to fail, unless the client flushes its caps first.
