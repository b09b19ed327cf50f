# A flipped bit in a layout overwrote its last good copy

**Found.** By a tester, a model. One bit of the object size, stripe count or pool in a dentry was flipped. The file read
scrambled, and the recovery replaced its intact `layout` xattr.

**Cause.** The attributes of a nonempty file always won, and a differing xattr counted as stale.

**Fix.** The xattr wins if the objects fit its layout and the recorded size, and do not fit the other.

**Cost.** All objects of such a file are read. If the objects fit both layouts or neither, the attributes still win.

**Tests.** `LayoutXattrOfANonemptyFileWinsOnlyIfTheObjectsFitNoOther`, and `test_damaged_layout.py`.

**Regression.** A tester, a model, found that a preallocated file could fit its former layout by chance, with no damage. Its
trailing hole had counted against the journaled layout. The objects must now contradict that layout, and no backtrace write
may be pending: see `test_layout_set_in_journal.py` and `TrailingHoleDoesNotContradictTheLayoutOfTheAttributes`.
