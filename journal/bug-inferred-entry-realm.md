# An inferred snapshot entry changed with later writes

**Found by** a tester, a model, with `test_core_inferred_entry_realm.py`.

**How it showed.** A file of a second data pool left a directory before a snapshot, and that dirfrag was lost. The snapshot got an entry for it, which showed later overwrites.

**Cause.** The backtrace in the first pool keeps a file's first name, and the name was inferred for every snapshot before the head's `first`. The file's realm lacked that snapshot, so writes made no clone.

**Fix.** A file's surviving realm lists every snapshot from before its last move, so no entry is inferred for another.

**Cost.** None.

**Test.** `test_inferred_entry_realm.py`.
