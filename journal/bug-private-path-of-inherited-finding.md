# After a replaced job, a group's report showed a later private path

**Found by** a tester, a model, with `test_report_after_later_move.py`. Release 0.4.0 has it too.

**How it showed.** A project's directory with lost attributes was moved into a 0700 home after the reopening. The group's findings then had the path in that home.

**Cause.** A replaced job's record gets its inode's current path, and kept the readers of the recorded one.

**Fix.** A changed path has no readers. The recorded path and its readers become the previous ones, unless the record has those already.
A split report keeps the recorded path while the inode has the same parent.

**A regression.** Without that last rule, the rename of any ancestor took a locked public directory off every page. A second tester, a model, showed it with `test_public_finding_after_rename.py`.

**Not chosen.** Computing the readers of the new path needs the planner's rows of a job whose tree users have changed since.

**Cost.** No further operation. After such a move, users see only the path at the repair, as for a job's own findings.

**Tests.** Those two files.
