# After `scan_extents`, a lost file takes the name of a file that was created later (open)

**Found by** a tester, a model, who read the fix in `bug-name-reused-after-dirfrag-loss.md`.

**How it shows.** A dirfrag is lost, `scrub repair` empties it, and a user recreates a file. An operator runs `cephfs-data-scan
scan_extents`, and then `recover`. The journal and the dirfrag are intact, but the old file gets the name, also with `--prefer-dentries`.
The live one goes to `lost+found/name-collision`.

**Cause.** The tool writes each object 0, which raises its mtime and makes a client its last writer. Both tests in
`mark_outdated_backtraces` then fail, although the parent's versions in the two backtraces still show their order.

**Not fixed; no code was tried.** The comparison of `bug-second-dirfrag-loss.md` also needs the mtimes. The parent's version alone can be stale
on a peer rank, and `cephfs-data-scan` restarts it. It might suffice with one rank and a parent that has a btime.

**Test.** `test_name_reuse_after_scan_extents.py`, whose `scan-extents` case is expected to fail.
