# A test's idle MDS stored a dirfrag that its open file table listed

**Found by** a model, which ran the newest tests while the OSD and the MDS delayed their incoming messages (`ms_inject_delay_type`).
In `test_lost_job_object_after_mds.py::test_moves_keep_their_attributes_after_an_idle_mds[control]`, /target/file became root's, with
`attributes-lost`. A copy failed in 5 of 24 runs. In exactly those, the MDS had written the dirfrag of /target, so the job could not
exclude a client's change.

**Cause.** The set-up reads the tree, unmounts and fails the filesystem. If the MDS saves its open file table during the read, the table
lists /target, and the next MDS fetches and stores that dirfrag without any client. With such a table the copy failed in 4 of 4 runs,
and in 0 of 4 if the table was then deleted.

**Wrong guess.** That the journal still had a statistics update of /target. Failing and passing runs had the same events.

**Fix.** The test deletes the table, which is only a hint, before the job. Its assertion and the product are unchanged.

**Still open.** The product cannot tell that write from one for a client. It gives the moved inode to root and reports that.
