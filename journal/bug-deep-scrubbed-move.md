# After a deep scrub, a moved file of a further pool goes to lost+found (open)

**Found by** a tester, a model, who tried an MDS's backtraces against [a fix](bug-deep-scrubbed-writer.md). That fix introduced it.

**How it shows.** A file of a further data pool is moved to a directory of the first, and a deep scrub stores its digest. After a rollback of the
metadata pool, it is in `lost+found/backtrace-untrusted`, with its attributes and data.

**Cause.** The scrub hides that an MDS was the last writer, so `verify_contenders` evicts the file from its newest claim.

**No fix.** Two histories leave the same evidence: an intact tree, and a newer backtrace on an object that an OSD wrote last.

1. An MDS moved the file, and the metadata pool was rolled back.
2. A client with access only to the further pool wrote that backtrace, to put its data into another user's directory.

Undoing the earlier fix would accept the second, which is worse than a file in lost+found.

**Rejected.** The backtrace in the first data pool is no witness: on Ceph 16, the move left it unchanged. Nor is a common owner of the file and the
directory, since every client of the pool can write that file's objects.

**Not tried.** Leaving the file at its stored dentry, as a directory is. `resolve_inodes` vacates that dentry before the destination's pool is known.

**Test.** `test_deep_scrubbed_move.py`. Its `scrubbed` case is expected to fail.
