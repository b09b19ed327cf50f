# `explain` called a snapshot's lost file intact

**Found by** a tester, a model, with `test_explain_inherited_snapshot.py`.

**How it showed.** A snapshot of `/project` had lost `run/result`. `explain /project/run/.snap/_daily_INODE/result` printed "it is intact", about the newer file with that name.

**Cause.** The typed snapshot path was compared with the finding's. But each directory below a snapshot has it too, as `.snap/NAME` and as `.snap/_NAME_INODE`.

**Fix.** Both forms find the snapshot's findings, as on the report's page. For a path in a snapshot, `explain` says that it describes the inode outside snapshots, and never "intact".

**Cost.** None.

**Test.** `test_explain_inherited_snapshot.py`.
