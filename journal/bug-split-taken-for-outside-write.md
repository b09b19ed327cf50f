# A resumed reopening took its own dirfrag split for an outside write

**Found.** By a tester, a model, as a regression of [bug-mount-fragment-limit.md](bug-mount-fragment-limit.md). After a
kill in the phase `reopening`, the job was stale, and its scan lost.

**Cause.** A removal has no mtime to mark, and the comparison accepted only those that the plan lists.

**Fix.** From that phase on, it accepts the removal of a dirfrag other than the root frag in a directory that the mount
has modified.

**Cost.** Another program's removal of such a dirfrag in that phase is not reported as an outside write.

**Tests.** `FragmentSplitTest.AResumedReopeningAcceptsTheRemovalOfASplitDirfrag`.
