# Without damage, a file whose rename was in flight lost its name and owner (TREE-10)

**Found.** By a tester, a model, with SIGSTOP, `flush journal` and a crash. The file was in `lost+found/leaked` as root's,
and a hard link was gone.

**Cause.** A peer's prepared update that never committed was ignored. But the peer applies it at once and may store the
dirfrag, so the event held the only copy of the dentry.

**Fix.** The scan rolls the update back as the MDS does: it restores the source dentry at the version of its removal, and
the link count of an unlinked or replaced hard link. That count matters: a stored `nlink` of 0 made the file count as
deleted. What the peer has recorded at the destination since, at the old version, is no claim.

**Cost.** Prepared updates that did not commit are read a second time, as the others were.

**Tests.** `PeerUpdateTest.Uncommitted*`, `RenameThatTheLeaderCommittedIsNotRolledBack`, and
`test_uncommitted_peer_rename.py`.
