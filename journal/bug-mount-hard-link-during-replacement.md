# A hard link of a moved file gave EIO while a replacing job scanned

**Found by** a tester, a model, with a recorded load under faults. Three hard links were readable, gave EIO between
`plan --restart` and the new plan, and were then readable again.

**Steps.** Rename a hard-linked file only in the journal, `plan`, publish the source directory, write through the mount, and
`plan --restart`. A mount lists the file in the target directory, but cannot open its hard link.

**Cause.** Since [an earlier fix](bug-mount-move-after-replacement.md), the mount shows the replaced plan's switched
directories. The stored backtrace still names the source. `ViewResolver::list_other_backtraces` added only the current plan's
backtraces, and none before that plan exists.

**Fix.** Until there is a plan, the search also tries the backtraces in the replaced plans. A new plan has the move itself, and
does not depend on the replaced plans' runs, whose damage may be the reason for the restart.

**Test.** `test_mount_hard_link_during_replacement.py`.
