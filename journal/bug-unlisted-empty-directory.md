# An empty directory neither returned nor got a reason

**Found by** a model, with `test_restore_random.py` widened by `mkdir`, `chgrp` and directory moves.

**How it showed.** The dirfrags of an empty directory, of its parent and of its grandparent were lost. The backup had the directory, but `restore-attributes` did not mention it.

**Cause.** An absent entry was examined only if its parent counted more entries than it had. That count was in the grandparent.

**Fix.** An absent directory in a parent that has lost both a dirfrag and its own dentry is `possibly-deleted`. An absent file is not, since its object in the data pool would have survived.

**Cost.** A directory that was deleted since the backup is listed too: nothing tells the two apart. One lookup in the backup for each such parent.

**Tests.** `test_empty_directory_that_no_surviving_count_includes_is_listed`.

## A refusal that named no step

Another model found that one moved and renamed file gets a listing refused as another filesystem's, if all other lost inodes are in lost+found. With one path to compare, the evidence is the same for a foreign listing, which would give
the files in lost+found to strangers. So the refusal stays, and names the line to remove (`test_refusal_of_a_listing_names_the_line_of_a_moved_file`).
