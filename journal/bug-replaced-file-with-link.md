# A replaced file's intact hard link became unreadable

**Found by** a tester, a model, with `test_tree_replaced_file_with_link.py`.

**How it showed.** A rename in a lost journal replaced a file that had another link. Its primary dentry went to `lost+found/name-collision`. A key that is restricted to the subvolume got EACCES for the
link, and new snapshots did not protect it.

**Cause.** The MDS takes the path check and the realm from the primary dentry. A link was promoted if the primary name was superseded, but not if it was evicted.

**Fix.** A link is promoted whenever the primary name is lost. That name gets `link-removed`. The lab's checker had the old rule, and now expects the promotion.

**Cost.** Such a file no longer appears in lost+found. A primary dentry below a directory that goes to lost+found is not moved, because that is known only after the placement.

**Test.** `test_replaced_file_with_link.py`.
