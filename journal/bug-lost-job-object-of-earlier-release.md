# Open: an earlier release's job is ignored without its job object and the interlock

**Found by** a model, as a limit of the fix in `bug-lost-job-object.md`.

**How it shows.** A job of 0.2.0 has written the source of a move and not its target. After the loss, the next job gives the file to root,
without its xattrs.

**Cause.** `restore_job` recreates a job object only if the state pointer or the interlock shows an unfinished repair. 0.2.0 writes no pointer,
and sets no interlock when it publishes.

**Not fixed.** Only the job object had the job's metadata pool and its last MDS failure. These histories leave the same control object and move log:

1. The job is this filesystem's, and no MDS has run since. The move log has the right owner.
2. An MDS has served the moved file, a client has given it to another user, and its dentry was lost. The move log's owner would get that
   user's data.

Keeping only the xattrs was considered and not built: the job may also be that of another filesystem that had this id.

**Test.** `test_moved_file_keeps_its_attributes_without_the_job_object[no-interlock]` is expected to fail. Its control keeps the interlock.
