# A replaced job's lost attributes vanished from the answers

**Found by** a tester, a model, with `test_findings_of_replaced_job.py`. Release 0.4.0 has all of it. Each upgrade during a job whose mount has written leaves such a replaced job.

**How it showed.** `restore-attributes` said that no inode is still closed, and left a file to root.

| Trigger | Cause | Fix |
|---|---|---|
| A user renames an ancestor, and the MDS stores the dentry before the backtrace | A record was dropped if the backtraces gave no path that led to its inode | After the reopening, it keeps its recorded path if its inode has a backtrace outside the strays. A record of a move is still dropped, since nothing confirms its target |
| The same rename, flushed | The new path matched no planned directory, so `--infer` found no ancestors | `restore-attributes` keeps the recorded path while the inode has the same parent |
| `cleanup --job 1` before that of its successor | It was allowed once the successor had finished | It is refused while that successor exists and the job has losses, unless `--discard-audit-log` is given |
| A second recovery before the restoration | The hint at earlier jobs counted only their own findings | It includes their replaced predecessors |

**Not chosen.** The tester proposed to store the inherited records with the successor's plan. That would remove the lookups in a live filesystem, but adds a stage and a dataset, and helps no job that exists.

**Cost.** One read of the control object per batch of 16,384 records. A file that a mount has deleted keeps its finding after the reopening, until the MDS has purged it.

**Tests.** That file.
