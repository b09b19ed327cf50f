# A file that the mount had written became unreadable after a deep scrub and an append

**Found by** a tester, a model, with `test_client_append_after_deep_scrub.py`. The file ended in a hole, and the read hung with `full-object read crc` in the OSD's log.

**Cause.** The mount left a `truncate_seq` that no object had in every file that it had extended or shortened. [The first fix](bug-append-after-truncate-size.md)
only cleared the objects' digests, and each deep scrub stores them again. A hole that a client punched later had the same effect.

**Fix.** No such `truncate_seq` outlives the reopening.

- A flush that extends a file that was never truncated raises the sequence only until it stores the size. That covers every new file. The temporary value is
  2^30, so that a reader on another mount can tell it from a truncation's.
- Any other inode gets a `truncate_from`, and a key in the job's control object. The reopening adds those files to the journal's truncation event, and the MDS sends
  the sequence to their last objects. A successor needs no key, because it schedules every inode with a `truncate_from`.

The first version stored no key for a hard-linked file whose primary name the mount had removed. A second tester showed that with `test_mount_truncation_in_stray.py`.

**Rejected.**

| Option | Why |
|---|---|
| Extend the objects to their share | A later punched hole shortens them again |
| Schedule every file that the mount has written | The journal event would hold each new file |
| Round `truncate_size` up to the object's end | The next write would extend the object, and an MDS that recovers the size would take that for data |

**Cost.** One more transaction in each extending flush after a file's first. The reopening locates each file that the mount has shortened, or has resized after an
earlier truncation, and holds all of them in one event. A successor reports them as `truncate-interrupted`.

**Tests.** `test_mount_deep_scrub.py`, which also has random histories of the mount, deep scrubs, and a client's appends, truncations and punched holes.
The simulation's check for an empty journal now accepts an event that only repeats stored dentries to truncate them.
