# A repetition replaced the listing's mode with the older backup's

**Found by** a tester, a model, with `test_access_source_precedence.py`. Four equal commands gave a home 0700, 0755, 0700 and 0755. A listing did not replace
a backup's ACL, hid the backup's quota, and a later `--infer` replaced its `0:0 0700`.

**Cause.** Precedence was only the order of the sources within one command, and a source that changed nothing left no record.

**Fix.** `restore/precedence.cc` merges each proposal with the inode's records. Their `source` already shows the kind and the backup's id, so the log's format stays.
The highest source sets the access, a backup adds the rest, and a source that only confirms a lower one is logged. An interrupted change is finished and
then replaced in the same command.

A line with the repair's own values is now logged too. A nightly listing from after the repair would thereby block every other source, so it is recognized: it is newer than
the job, and most of its matching lines, and at least two, repeat those values or a guess. A single line may close an inode on purpose, so it is logged.

**Cost.** While an ACL is replaced, only root has access to the inode.

**Tests.** `test_restore_precedence.py`, `PrecedenceTest`.
