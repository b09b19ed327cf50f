# After a replacement, a moved file has no name in the mount

**Found by** a tester, a model. In a recorded load, a hard link gave EIO between `plan --restart` and the new plan. The replaced
job had published one end of a move, and its writes stayed. In the reduced case neither directory lists the file, or both do.

**Cause.** The mount [overlays a replaced plan's prior values](bug-mixed-view-after-replacement.md) on each directory that it had
not published, also on one whose view it had switched.

**Fix.** A directory that a replaced plan had switched keeps that plan's planned values.

**Cost.** One read of the replaced job's control object for each read of a directory that it had not published.

**Test.** `test_mount_move_after_replacement.py`.
