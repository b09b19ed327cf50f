# A deep scrub hides an append whose size update is lost (open)

**Found by** a tester, a model, who looked for other effects of [a stored data digest](bug-deep-scrubbed-journal.md).

**How it shows.** A journal reset discards the size update of an append in object 0, an MDS serves, and the object is deep-scrubbed.
`recover` keeps the old size and reports `data-unreferenced`. Without the scrub it restores the append.

**Cause.** The scrub makes an OSD the last writer. `is_written_after_record` takes every daemon for an MDS that wrote a backtrace.

**Fixed for an object without a backtrace.** An MDS raises the mtime only together with one, so `infer_writer_id` takes a client for the
last writer. That serves the rules for the size and for an open file's mtime. The read of such an object now includes its xattrs.

**Rejected: taking every scrubbed object for a client's.** In a replicated pool, a scrub becomes the last writer of most old objects. An old
file would again take the name of [a newer one](bug-entries-created-after-loss.md), and [a discarded journal](bug-leftovers-of-journal-reset.md)
would apply. Those two rules exclude a client only because it may be a repair tool, so they still take a scrub for an MDS. The OSD's `local_mtime`
does not help: a recovery's writes leave it unchanged too.

**Open with a backtrace.** Two histories leave an object 0 that is longer than the recorded size, has a later mtime than the record, and was last
written by an OSD:

1. A client appended, the size update was lost, and the object was scrubbed.
2. The bytes are those of a former user of the inode number, an MDS wrote the new file's backtrace, and the object was scrubbed.

Growing the file would give another user's data to its owner in the second, which needs no lost journal. So the size stays, and
`data-unreferenced` names the bytes. An open file likewise keeps its mtime, with `mtime-uncertain`.

**Tests.** The `scrubbed` case of `test_deep_scrubbed_append.py` is expected to fail. The unit tests that call `mark_deep_scrubbed` cover the four rules.
