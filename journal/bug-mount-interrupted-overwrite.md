# An interrupted overwrite is stored in part, and without its mtime (open)

**Found by** a tester, a model, with random writes through a mount that was killed, or closed by `plan --restart`.

**How it showed.** After reopening, files had new contents with their former size and mtime, so a backup would skip them. A write of
`replaced` over the last bytes `old` left `rep`. None of these writes had been synced.

**Cause,** by reading. `OpenFile::store_dirty_extents` stores the data before the inode, and logs only the removal of what lies beyond the former size.

**Wrong guess.** A kill just before the dirfrag's write does not show it, because that transaction is already logged.

**Failed attempt.** Storing an mtime before the data passed the test of the mtime. But an interrupted write could then store its mtime alone,
and `SimulationTest.NoEventBetweenCommandsDestroysData` failed. A write to several objects is atomic only if the log holds its data.

**Tests.** The second and third test in `test_mount_killed_during_flush.py`.
