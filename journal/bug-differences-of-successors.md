# Three differences between a successor and a resumed job

**Found by** a developer, a model, with `test_replacement_equivalence.py` on real Ceph 16. Each repeated on its crash image, and no longer does.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 61064, 61118 | Purged files kept their names, with a false `data-uncertain` | A job without damaged PGs stored no ranges, so its successor took it for one of 0.4.0, and doubted the PG of each object that its plan recreated | A job that has checked absent objects stores the ranges, even if there are none |
| 61054 | A directory had an older mtime | Its newest mtime was only in a fnode that `publish --subtree` replaced. The inode gets it with the statistics, which were not written | A rewritten leaf keeps that mtime |
| 61036 | A deleted directory vanished from lost+found and from a snapshot | Only a file's backtrace showed it, which the first job had replaced. The successor kept it deleted, and found nothing that needed it | A deleted directory that the first job has linked counts as a required parent |

**Wrong guess.** That the mount's new object had taken a small pool over the threshold for empty PGs. The difference stayed with a `mkdir` as the write.

**Cost,** counted from the code. One write for a job in which some object is absent and no PG is damaged. One for a directory that loses such a fragment and has no other change.

**Tests.** `test_doubt_about_one_file_does_not_mark_its_pg_as_damaged`, and `PublishedSubtreeTest`.
