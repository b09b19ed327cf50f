# The history of removed snapshots was taken for the current queue

**Found** by a tester, a model. Both bugs confuse the removals in the OSD maps' history with the current map's `removed_snaps_queue`, which alone decides what an OSD refuses to read.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `test_device_reused_snapshot_id.py` | After `cephfs-table-tool reset snap`, the device path dropped the files of a snapshot with a reused id | The reader omitted each clone whose ids any earlier map listed | It defers the object to librados, and only for ids in a pool's current queue |
| `test_device_queued_snapshot_removal.py` | A removed snapshot returned, and read as zeros | Only the map of each removal was read, and the monitors had trimmed it | The current map counts too |

A filter for each pool would avoid the deferral, but the queue can shrink during the scan. With the deferral, RADOS decides on every path.

**Cost.** Objects with a clone that awaits trimming are read through librados.

**Tests.** `test_reused_snapshot_id.py` and `test_queued_snapshot_removal.py`.
