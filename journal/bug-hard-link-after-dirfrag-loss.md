# A hard link that was created after its dirfrag's loss is replaced by the lost file (partly open)

**Found by** a tester, a model, who read the fix in `bug-name-reused-after-dirfrag-loss.md`.

**How it shows.** A dirfrag is lost, `scrub repair` empties it, and a user links a file at a lost file's name. With no further damage,
`recover` removes that link with `link-removed`, and the name has the lost file's contents. A journaled link fares like a stored one.

**Cause.** Only a primary dentry has `Contender::ctime`, so no hard link outdates a backtrace. The old backtrace's version then
exceeds the restarted version of the dirfrag.

**Fix.** If an MDS has stored the name's dirfrag later than the backtrace, and at a lower version, the versions have restarted. The
backtrace then loses to a hard link. The time is the mtime of the dirfrag's object, which is from the MDS's clock.

**Rejected,** without code. The directory's mtime is a client's stamp. With a clock that is ahead, a replaced link in a restored pool would
take the name from its successor. The object's mtime alone is also set by a tool that restores it, so the OSD must name an MDS as the writer.

**Still open.** The highest version wins if the dirfrag has not been stored since its loss, as in the `reused-name-journaled` case, which is
expected to fail. So it does if a tool or a deep scrub is the dirfrag's last writer. The stamp of the journal event would date a journaled
link by the MDS's clock. That was not tried: the evidence does not have that stamp.

**Limit.** As against a primary dentry, a client's write dates the backtrace's object if the journals are complete. A client whose clock is behind
can thus make a successor lose to the link of a dirfrag that the OSDs have reverted. The successor is then in `lost+found/name-collision`.

**Cost.** One read per pool, and one of the dirfrag, for each such collision.

**Tests.** `test_hard_link_after_dirfrag_loss.py` and `LinkAgainstBacktraceTest`. Both also have the histories in which the link must lose.
