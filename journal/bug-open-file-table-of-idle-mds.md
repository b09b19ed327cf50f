# A moved file becomes root's if an idle MDS's open file table lists its directory (open)

**Found by** a tester, a model, who read the fix in `bug-open-file-table-in-idle-mds-test.md`.

**How it shows.** A client has listed /target before the crash. A job is interrupted while it moves a file there, its interlock is
removed, and an MDS runs without clients. After `recover --restart`, the file has lost its attributes.

**Cause.** The MDS fetches and stores the dirfrag that its open file table lists. The job cannot tell that write from one for a client.

**Not fixed.** No code was tried.

**Test.** `test_open_file_table_of_idle_mds.py`, whose `table` case is expected to fail.
