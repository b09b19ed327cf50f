# An old view listed private names under the repaired mode

**Found by** a tester, a model, with `test_client_private_names.py`. The owner had renamed a file in a 0700 directory, and then opened the directory to all. Any user saw the former name.

**Cause.** A lookup refused obsolete names, but a listing checked only the directory.

**Fix.** An unprivileged user's listing of an old view has only the names that the repaired view has for the same inode.

**Cost.** Such a listing reads the directory twice, and holds 8 bytes for each name.

**Test.** `test_mount_private_names.py`.
