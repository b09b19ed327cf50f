# A rebuilt directory sent new files to another tenant's RADOS namespace (TREE-12, INPUT-18)

**Found.** By two testers, both models. A directory whose dentry was lost came back with a RADOS namespace that it had had
earlier. Or it got that of a file which had been moved into it, in place of the one that it inherited.

**Cause.** The MDS does not rewrite a directory's `layout` xattr when its layout changes, and that xattr was trusted. The
inference from files did not ask whether they had been created there.

**Fix.** The youngest sampled file overrules the xattr if its ctime shows no rename, and a backtrace below the directory is
newer than the directory's own. An inference never replaces the RADOS namespace of an intact ancestor. Every difference is
reported as `layout-inferred`.

**What else was tried.** Letting the files always win was rejected by reasoning: a layout is often set on a directory that
already has files, and then the xattr is the newer of the two. The first version ignored files whose dentries the plan
rewrites, and a unit test showed that.

**Cost.** The sample of 64 entries is now also read for a directory that has the xattr. A file that was moved in and then
written still looks as if it was created there.

**Tests.** `DirectoryLayoutTest`, `test_stale_directory_layout.py` and `test_directory_layout.py`.

**Regression.** A tester, a model, showed that one youngest file is too little: its directory may have been moved in, or it
may have been written after its move, or have a layout of its own. Twenty other files and the xattr then lost. Now either all
sampled files must agree, or the three youngest entries of the directory itself. `test_layout_of_moved_directory.py` has the
three histories.
