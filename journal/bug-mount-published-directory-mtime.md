# The mount showed a published directory with an outdated mtime

**Found by** a tester, a model, with a series of incidents that was compared with a model. After `plan --restart`, a directory
listed the file that the mount had created, with the mtime from before that. The first write of the new job, in any directory, brought
the newer mtime back. After a crash, a directory whose newest change is only in a journal can show the earlier mtime too.

**Cause.** A plan passes an fnode's mtime to the inode as a part of its statistics, which can be written as late as the
reopening. `TreeWriter::apply_directory_mtime` read the fnodes only once a mount had written in the current job.
It is the rest of [an earlier bug](bug-mount-directory-mtime.md).

**Fix.** It reads them whenever there is a plan.

**Cost.** From then on, a `stat` of a directory reads its fnodes, at most once per second.

**Test.** `test_mount_published_directory_mtime.py`.
