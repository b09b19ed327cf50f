# A deep scrub hides an append whose size update is lost (open)

**Found by** a tester, a model, who looked for other effects of [a stored data digest](bug-deep-scrubbed-journal.md).

**How it shows.** A journal reset discards the size update of an append in object 0, an MDS serves, and the object is deep-scrubbed.
`recover` keeps the old size and reports `data-unreferenced`. Without the scrub it restores the append.

**Cause.** The scrub makes an OSD the last writer. `is_written_after_record` takes every daemon for an MDS that wrote a backtrace.

**No fix, by reading.** Two histories leave an object 0 that is longer than the recorded size, has a later mtime than the record, and was last
written by an OSD:

1. A client appended, the size update was lost, and the object was scrubbed.
2. The bytes are those of a former user of the inode number, an MDS wrote the new file's backtrace, and the object was scrubbed.

Growing the file would give another user's data to its owner in the second, which needs no lost journal. So the size stays, and
`data-unreferenced` names the bytes.

**Test.** `test_deep_scrubbed_append.py`. Its `scrubbed` case is expected to fail.
