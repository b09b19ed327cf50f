# A publisher that was cut off created objects in the reopened filesystem

**Found by** a tester, a model, with `test_late_creation_after_reopening.py`. Release 0.4.0 has it too. It is [the late placeholder](bug-late-placeholder.md), after a reopening instead of `undo`.

**How it showed.** Another command finished the job, and users removed the files. When the partition ended, their objects existed again, empty and never purged.

**Cause.** librados still sends an operation that has timed out, no version guards an exclusive create, and only `undo` and later jobs blocklisted the registered writers.

**Fix.** A registration's key says whether its batch creates objects. Those writers are blocklisted before any MDS may start.

**Not chosen.** Blocklisting every registered writer would also hit those whose writes a version guards, and add an OSD map after most faults.

**Cost.** One batch of 64 reads per reopening. A blocklisted command exits with 1, and an agent reconnects.

**Test.** That file.
