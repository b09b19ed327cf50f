# A hard link that was created after its dirfrag's loss is replaced by the lost file (open)

**Found by** a tester, a model, who read the fix in `bug-name-reused-after-dirfrag-loss.md`.

**How it shows.** A dirfrag is lost, `scrub repair` empties it, and a user links a file at a lost file's name. With no further damage,
`recover` removes that link with `link-removed`, and the name has the lost file's contents. A journaled link fares like a stored one.

**Cause.** Only a primary dentry has `Contender::ctime`, so no hard link outdates a backtrace. The old backtrace's version then
exceeds the restarted version of the dirfrag.

**Not fixed.** The mtime of the link's dirfrag could date the backtrace: that of a rolled-back dirfrag precedes it.

**Test.** `test_hard_link_after_dirfrag_loss.py`, whose `reused-name` cases are expected to fail.
