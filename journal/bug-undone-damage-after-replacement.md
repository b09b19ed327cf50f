# A successor kept conclusions about damage that the operator had undone

**Found by** a tester, a model, with `test_restored_dirfrag_after_replacement.py` and `test_undone_damage_after_replacement.py`. Release 0.4.0 passed both.

**How it showed.** `plan`; a write through the mount; the operator restores a lost object; `recover --restart`.

**Cause.** Four kinds of inherited evidence assumed that both jobs have the same damage, so that every difference is the first job's work.

| Restored | Result | Fix |
|---|---|---|
| A journal | A stale hard link displaced a newer file | A stored dentry does not outrank a journaled change that the first job has not seen, if that job's scan found the same dentry. One that it or its mount wrote still does |
| A dirfrag | A snapshot's directory became root's | A snapshot repair has begun only if a changed dentry is in a dirfrag that the job may have written |
| A directory's dentry | Its owner counted as lost | `attributes-lost` is not inherited if a user owns the directory and the job has not written its parent |
| A data object | Sparse files of its PG got `data-uncertain` | None. Dropping the damaged range [hid a loss](bug-partly-restored-pg.md), and is undone |

**Rejected.** Inheriting a range only if the job has written there. A mount's new objects can fill an empty PG, which hides the damage too.
Dropping the preference for all stored dentries after a journal's return would let it displace the mount's files.

**Cost.** None without a replaced job.
The names are compared only if the journals' reports differ between the jobs.

**Tests.** Those two files. In `test_file_of_the_mount_keeps_its_name_against_a_restored_journal`, the stored dentry must still win.
