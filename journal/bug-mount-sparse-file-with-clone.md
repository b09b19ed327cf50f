# Before a plan, the mount refused the holes of a file that had shrunk since a snapshot

**Found by** a tester, a model. A file was snapshotted, shortened and extended again, and all of that was stored. Reading it gave ESTALE.

**Cause.** [An earlier fix](bug-mount-removed-later-object.md) took every clone that is longer than its head for a deletion.

**Fix.** The journals show a deletion. The clones count only if a journal is incomplete, and only with an empty head.

**Cost.** With an incomplete journal, the holes of a file whose object was emptied after a snapshot still give ESTALE until the plan.

**Test.** `test_mount_sparse_file_with_clone.py`.
