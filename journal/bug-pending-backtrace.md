# A second recovery restored an old name or layout (TREE-8)

**Found.** By a tester, a model. A recovery without damage reset a journal that had a pending backtrace write. After the
later loss of a dirfrag, a directory got a temporary name back, or a file got a guessed layout.

**Cause.** A backtrace was rewritten only if its name or its `layout` xattr differed. It stayed older than a descendant's
claim to the former name, or kept naming the former pool.

**Fix.** It is also rewritten if another backtrace has a newer claim to another location, or if it names another pool.

**What else was tried.** Rewriting every pending backtrace was rejected, since the MDS has already written most of them. The
first version made a second recovery write, after two directories had shared a number: the first recovery had set aside the
other directory's claims.

**Cost.** One more write for each such inode.

**Tests.** `DirectoryBacktraceThatADescendantOutdatesIsRewritten`, and `test_pending_backtrace.py`.
