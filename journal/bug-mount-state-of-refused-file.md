# The state xattr omits the refusals for an obsolete name and for another mount's lease (open)

**Found by** a tester, a model, by reading, and reproduced on Ceph 16 and 18.

**Steps.** An old view has a hard link whose removal is only in the journal, and the primary's directory is published. Or two read-write mounts
start before the plan, and the other one writes first. Opening the file for writing gives EROFS, and its state is "It accepts writes."

**Cause.** `handle_getxattr` drops the node id's `kObsoleteNamePrefix`, and `Filesystem::describe_write_state` does not check the lease.

**Not fixed.**

**Test.** `test_mount_state_of_refused_file.py`, which is expected to fail except for its controls.
