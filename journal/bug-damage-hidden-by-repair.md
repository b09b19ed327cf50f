# A replaced job's repair hid the damage from its successor

**Found by** a tester, a model: `test_successor_rebuilt_ancestor.py` and `test_successor_damaged_pg.py`.

**How it showed.** After `publish --subtree`, a write through the mount and `recover --restart`, a private file that an ambiguous backtrace moves kept mode 0644, and `restore-attributes` opened the way to it.
A file with a lost object was called intact. With a lost journal, a live file went to `lost+found/deleted`.

**Cause.** The first job had rebuilt an ancestor with mode 0700, which the successor took for a real barrier. And it had recreated the object whose absence showed that the PG was damaged.

**Fix.** A directory with an earlier `attributes-lost` counts as having lost attributes in every rule for other inodes, until a client gives it group or other permissions.
Each job stores the damaged ranges of listing positions, which survive a PG split, and a successor adds those of the jobs whose writes stayed.

For a job of 0.4.0, the ranges are the PGs of the lost objects that its plan recreates.

**Same kind, found by** the differential load (seed 5023) and by reading. A subtree linked a deleted directory in `lost+found/deleted` without writing its dirfrag. The successor took it for live, and left a
moved-out file in it. Such a directory now stays deleted until it is committed.

**Rejected.** Deriving the PGs from the stored `nsrebuild.data_missing`. Purged files and earlier incidents have it too, and an empty PG leaves none.

**Cost.** One write for each job with a damaged PG, and one more pass over the old audit log. A sparse file that a mount creates in a damaged PG can get `data-uncertain` from the successor.

**Limit.** A PG that a job of 0.4.0 took for damaged only because it was empty is not inherited.

**Test.** `test_damage_hidden_by_replaced_job.py`, with a directory that was always root-only, below which the file keeps its mode.
