# A hard link of a moved file gives EIO while a replacing job scans (open)

**Found by** a tester, a model, with a recorded load under faults. Three hard links were readable, gave EIO between
`plan --restart` and the new plan, and were then readable again.

**Steps.** Rename a hard-linked file only in the journal, `plan`, publish the source directory, write through the mount, and
`plan --restart`. A mount lists the file in the target directory, but cannot open its hard link.

**Cause,** by reading. Since [an earlier fix](bug-mount-move-after-replacement.md), the mount shows the replaced plan's switched
directories. The stored backtrace still names the source. `ViewResolver::list_other_backtraces` adds only the current plan's
backtraces, and none before that plan exists.

**Fix.** None yet. The search needs the replaced plans' backtraces too.

**Test.** `test_mount_hard_link_during_replacement.py`, whose case `source-published` is expected to fail.
