# A partial undo cost a moved file its group and other bits

**Found by** a developer, a model, with `simulate --workload operator-sequence`: 2 of 8,000 seeds, one of them 802518 at 1cb171a8.

**How it showed.** An `undo` stops in its second pass, and its writes stay because an MDS has run. The successor reported `possibly-deleted` for a moved file, and changed its mode from 0746 to 0700.

**Cause.** The first pass had removed the dentry from the move's target, and left the planned fnode there. The second had restored only the source, so the move log did not apply.
A dirfrag that is as new as a backtrace and lacks its name is what a lost rename leaves.

**Fix.** The first pass of an undo or a rollback restores the fnode's prior version with the removal, as that of a publication keeps it.

**Wrong guess.** That the fixture's `/target` would show it. Its journal has changes of that dirfrag, so its stored version proves nothing.

**Cost.** No further operation.

**Test.** `FormerPrimaryTest.MovedFileKeepsItsModeAfterEachWriteOfAnUndo`. The seed is no test, since each change of the product changes its schedule.
