# A file that moved into a lost dirfrag was cut short, or returned to a public directory

**Found by** a tester, a model, with `test_tree_move_into_lost_dirfrag.py`.

**How it showed.** Some snapshot had once existed. A file moved from rank 1 to rank 0 and was written. Rank 0 trimmed its journal, rank 1 did not, and the target's dirfrag was lost.
The file went to `lost+found/unlinked` with 7 of 18 bytes, or returned to its public source with the private data, or lost its group and other bits.

**Cause.** The rule for [a removed snapshot's backtrace](ambiguous-backtraces.md) ignored a newer backtrace that names a lost dirfrag. It assumed that with complete journals the surviving
copy is current. Version 0 also made the size final.

**Fix.** The rule applies only if that copy still has its name: no journal has removed the name, and no intact dirfrag was stored later without it. A peer's record of the rename from
that name to the backtrace's removes the doubt altogether, also after a journal loss.

**Rejected.** Accepting any peer rename to the backtrace's name, as the tester proposed. The file may have moved on after a snapshot, and the backtrace be that snapshot's.

**Cost.** One lookup of the source directory's evidence for each such backtrace; not measured.

**Tests.** `test_move_into_lost_dirfrag.py`. `RemovedSnapshotBacktraceTest` has the histories in which the backtrace must still lose.
