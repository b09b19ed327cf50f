# A user read files below another user's 0700 directory

**Found by** a tester, a model, with `test_client_parent_of_moved_directory.py`. An old view had both names of a moved directory. A user worked in the new one,
root ran `du` over the former parent, and the user's `cat ../secret` then read a file there.

**Cause.** The kernel keeps one dentry for each node id of a directory. Root's lookup of the obsolete name moved it, with the user's working directory. Only files had a
separate node id for an obsolete name.

**Fix.** A directory at or below an obsolete name gets a node id of its own. Hiding the obsolete name instead would have made one view of its parent depend on another directory's.

**Cost.** Root's working directory below such a name no longer follows the directory to its new path.

**Test.** `test_mount_parent_of_moved_directory.py`.
