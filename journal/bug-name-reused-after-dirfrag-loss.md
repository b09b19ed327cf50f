# A file that was created after its dirfrag's loss loses its name to an overwritten older file (open)

**Found by** a model, as a limit of the fix in `bug-entries-created-after-loss.md`.

**How it shows.** `notes` is overwritten in place, its dirfrag is lost, and users create a new `notes`. After a journal loss, the old file
has the name, and the new one is in `lost+found/name-collision`.

**Cause.** After a journal loss, an object's mtime dates its backtrace only if an MDS was its last writer.

**Not fixed.** Dating every backtrace was tried for the earlier bug, and reverted renames. An old file that a lost entry renamed over the
newer one, and whose backtrace a recovery then wrote, leaves the same records: a higher version, an earlier mtime and a client as the writer.

**Test.** `test_new_file_keeps_its_name_if_a_client_last_wrote_the_lost_one`, expected to fail.
