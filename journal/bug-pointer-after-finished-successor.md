# A state pointer that outlives its incident restores an obsolete job

**Found by** a tester, a model, as a regression of [the pointer's fix](bug-pointer-after-lost-job-object.md). Job 2 replaced a
half-published job 1, and was interrupted while it waited for an MDS. The ranks became active, job 1 lost its job object, and
`cleanup` deleted job 2. A client gave a moved file to another user with mode 0600, and wrote to it. After the loss of its dirfrag,
`recover` gave the file its earlier owner and mode 0644, with only `dentry-restored`. Without new damage, a deleted symlink
returned in lost+found.

**Cause.** `prepare_deletion` (`src/recovery/cleanup.cc`) releases only predecessors that have a job object, and does not finish
the pointer. Once job 2 is deleted, `has_unfinished_writes` (`src/job/recovery_job.cc`) finds no end of the incident, so the
unfinished pointer stays, and `restore_job` restores job 1 in the next incident.

**Fix.** `cleanup` releases the predecessors through their control objects, so the pointer is removed as before.

**Test.** `test_pointer_after_finished_successor.py` fails without the fix, except for its control.
