# An old OSD map made the recovery delete a live snapshot (H7, FIELD-2)

**Found.** By two models. One ran `cephfs-table-tool reset snap` and took a snapshot that got a removed one's id. The
other created one RBD image in the pool before the filesystem, and lost the first snapshot with no damage at all: librbd
validates a pool by creating and removing a snapshot. Both losses were reported as "repaired".

**Cause.** Every removal in the pool's OSD maps counted as the removal of the filesystem's snapshot with that id.

| Option | Result |
|---|---|
| A complete table wins | Right, since the MDS tells the monitors only after the table has the removal. With a lost journal it still drops the snapshot. |
| Compare the removal's own id with the table's last one | No use: "2 and 3 removed, last id 2" describes both histories. |
| A clone proves that it is live | An unchanged tree has none, and an untrimmed removal has some. |
| Ignore maps from before the filesystem's creation | A recreated MDS map is newer than real removals. |
| A complete table wins, and so does a snapshot that is newer than the map | Chosen. |

**Cost.** The job's parameters have each map's time. The rule compares a client's clock with a monitor's, so a clock that
is ahead keeps a removed snapshot. A kept snapshot is `snapshot-uncertain`, since the OSDs may trim its clones.

**Tests.** `RemovedSnapshotTest`, `test_snapshot_with_the_id_of_a_removed_one_is_kept`,
`test_snapshots_survive_in_pool_that_rbd_has_used`.
