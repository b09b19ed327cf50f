# After a replacement, a moved file has no name in the mount (open)

**Found by** a tester, a model. In a recorded load, a hard link gave EIO between `plan --restart` and the new plan. The replaced
job had published one end of a move, and its writes stayed. In the reduced case neither directory lists the file, or both do.

**Cause.** The mount [overlays a replaced plan's prior values](bug-mixed-view-after-replacement.md) on each directory that it had
not published, also on one whose view it had switched.

**Not fixed, and not yet tried.**

**Test.** `test_mount_move_after_replacement.py`, expected to fail.
