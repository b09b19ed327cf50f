# A deleted file was absent from a snapshot until the OSDs had trimmed another (H6)

**Found.** By a model: two snapshots, a deleted file, the removal of the older snapshot, and a lost dirfrag.

**Cause.** A wrong guess: that a clone can be read at any id that it lists. The OSD answers ENOENT for a removed id until
it has trimmed the clone, and the scan read only at the lowest id.

**Fix.** The scan tries the clone's ids in turn.

**Cost.** One more read for each removed, untrimmed id of a clone.

**Tests.** `test_clone_is_read_through_a_snapshot_that_was_not_removed`, with the older and with the newer one removed.
