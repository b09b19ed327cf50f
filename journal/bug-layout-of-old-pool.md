# A file got the layout of its former pool, and scrambled contents (TREE-4)

**Found.** By a tester, a model. A stored empty file got a striped layout in another pool, and data. Its dirfrag was lost.
The recovery guessed a layout, and overwrote the last copy of the right one.

**Cause.** On a change of pool, the MDS rewrites the backtrace in the old pool at the same version, and leaves the old
`layout` xattr there. The lower pool id won the tie.

**Fix.** The `layout` of a backtrace that names another pool is ignored. The search for the same mistake found another: a
file whose pool was copied and deleted lost its striping, although its dentry had it. It now keeps it.

**Cost.** None.

**Tests.** `LayoutXattrInAFormerPoolIsIgnored`, `FileOfACopiedPoolKeepsItsStriping`, and `test_layout_of_old_pool.py`.
