# Open: an overwritten file keeps its old mtime, with no finding (L11)

**Found.** By a reviewer, and reproduced by a tester, both models. A closed file is opened, overwritten in place and closed,
and the journal is lost. It has the new contents and the old mtime.

**Cause.** No surviving record says that the file was open, and the mtimes of objects are used only for open files.

**Why it is open.** Three fixes were considered, and none was built.

| Option | Why not |
|---|---|
| Report an object 0 that is newer than the ctime | The MDS writes the backtrace later than the data, so that is nearly every file |
| Only if a client wrote it last | `cephfs-data-scan` is a client and writes to every object 0. After it, which is common in this incident, every file would have a finding. It also misses overwrites of later objects |
| Read the mtime of every later object | One more read for each object of the filesystem, and it misses files of one object |

The second and third together would be complete. They need a way to tell the stock tools from mounts, and the sessions that
would show it are in the lost journal. The [epoch of the last failure](bug-open-file-mtime.md) excludes only this incident's tools.
These histories still leave the same object 0, with a client as its last writer and an mtime after the ctime:

1. A client overwrites the closed file, and the journal is lost.
2. `cephfs-data-scan` ran in an earlier incident, nobody has touched the file since, and a journal is lost now.

The recorded mtime stays, and the description of `journal-damaged`, which every such recovery has, says that it may be outdated.

**Tests.** `test_file_overwritten_in_lost_journal_gets_new_mtime_or_finding`, which is expected to fail.
