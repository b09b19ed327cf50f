# A truncated file gains zeros when its size is rebuilt

**Found by** a tester, a model, who read the fix in `bug-append-after-rebuilt-size.md`. It is a regression of that fix.

**How it showed.** A file with four stripes was truncated from 20 MiB to 4 MiB. After the loss of its dirfrag, or of the journal, it had
16 MiB. A file that a client had truncated and the mount had then rewritten with 11 bytes had 4 MiB after the loss of its dirfrag.

**Cause.** `get_rebuilt_size` rounded up to the end of the object set if a later set had a higher `truncate_seq` than the last object
with data. That proves only a size up to the end of that object. It proves nothing after a truncation by the mount, which sets no
`truncate_seq` and leaves the emptied objects beyond the former size.

**First fix.** A striped file's size was not raised. That left the mount's file, which has the same objects as a sparse file that a
client has truncated, and brought back [the zeroed last stripe](bug-erasure-coded-last-object.md) for striped files.

**Fix.** No size is raised. The rounding only served to avoid that zeroed stripe, which a truncation by the MDS now does.

**Cost.** A sparse file whose size is rebuilt ends at its last byte written, like every other with a trailing hole.

**Test.** `test_rebuilt_size_after_truncation.py`.
