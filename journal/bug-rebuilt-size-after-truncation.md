# A truncated file gains zeros when its size is rebuilt

**Found by** a tester, a model, who read the fix in `bug-append-after-rebuilt-size.md`. It is a regression of that fix.

**How it showed.** A file with four stripes was truncated from 20 MiB to 4 MiB. After the loss of its dirfrag, or of the journal, it had
16 MiB. A file that a client had truncated and the mount had then rewritten with 11 bytes had 4 MiB after the loss of its dirfrag.

**Cause.** `get_rebuilt_size` rounded up to the end of the object set if a later set had a higher `truncate_seq` than the last object
with data. That proves only a size up to the end of that object. It proves nothing after a truncation by the mount, which sets no
`truncate_seq` and leaves the emptied objects beyond the former size.

**Fix.** A striped file's size is not raised.

**Open.** The mount's file has the same objects as a sparse file that a client has truncated. Not raising either would bring back
[the zeroed last stripe](bug-writes-after-rebuilt-size.md), which loses data. Raising the size only in erasure-coded pools, where the
mount refuses such a file, would fix both, but the planner's settings do not have the pools' types. That was not tried.

**Test.** `test_rebuilt_size_after_truncation.py`. The mount's case is expected to fail.
