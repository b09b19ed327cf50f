# An undersized data PG with a wrong count is refused

**Open. Found by** a tester, a model, with the script that became `test_count_in_undersized_pg.py`, which is the expected failure. No release has the bug.

**Symptom.** One of three OSDs is down for good, and the other two lack an object that the PG's statistics count. The job is refused with the advice to replace that OSD and run `ceph pg repair`, which needs a spare OSD.

**Cause.** The count of listed objects cannot tell whether the down OSD has the object.

**An attempt that was undone.** If the OSD was down when the job began, and the devices of all remaining copies were equal and had no more objects than the scan had listed, the job went on with `replica-unreadable`.
Another tester, a model, then started the down OSD between `plan` and `publish`, as that finding advises. It had a file's last object, and the file was published without it, with exit code 0.

Counting again before each write would fix only that history. The object's name is unknown, so no finding can name the file, and an OSD that returns after the publication finds it shortened.
A refusal loses nothing, so it stays. `test_returned_copy_of_unlisted_object.py` has that history.
