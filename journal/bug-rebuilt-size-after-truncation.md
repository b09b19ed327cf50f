# A truncated file gains zeros when its size is rebuilt

**Found by** a tester, a model, who read the fix in `bug-append-after-rebuilt-size.md`. It is a regression of that fix.

**How it showed.** A file with four stripes was truncated from 20 MiB to 4 MiB. After the loss of its dirfrag, or of the journal, it had
16 MiB. A file that a client had truncated and the mount had then rewritten with 11 bytes had 4 MiB after the loss of its dirfrag.

**Cause.** `get_rebuilt_size` rounds up to the end of the object set if a later set has a higher `truncate_seq` than the last object
with data. That proves only a size up to the end of that object. It proves nothing after a truncation by the mount, which sets no
`truncate_seq` and leaves the emptied objects beyond the former size.

**Fix.** None yet.

**Test.** `test_rebuilt_size_after_truncation.py`, expected to fail.
