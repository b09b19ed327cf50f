# A backup missed an inode that moved during it

**Found by** a review of the manual's limits, by a model. `test_move_whose_source_is_stored_first_omits_no_entry` first showed it.

**How it showed.** A file moved after the backup had read the journals, and the MDS then stored only the source's dirfrag. The file was in neither directory, and stayed closed as `not-in-backup`.

**Cause.** The journals were read before the dirfrags, and again only if a directory had a gap.

**Fix.** They are always read again after the dirfrags.

**Cost.** One more pass over the journals.

## Open: a move that is trimmed during the scan

The target is read before the move, the source after it, and the MDS trims the event before the scan ends. Reading the changed dirfrags again costs a request for every dirfrag, and has the same race. Only a
snapshot gives one point in time, and the metadata pool cannot have one. The inode stays closed, and is listed.

## Open: an inode that was renamed and written since

Two histories leave the same objects: (a) Alice renames `f` to `g` and writes it; (b) she deletes `f`, `cephfs-table-tool reset inode` runs, and Bob creates `g`, which gets the same number.
`test_restore_limits.py` runs both, and the second shows that the first file's owner would get Bob's data. RADOS keeps no creation time, a backtrace has no btime, and the dentry is lost.

| Other evidence | Why it does not decide |
|---|---|
| The inode table's version and free ranges, compared with the backup's | After a reset both catch up, in a small filesystem with one client's first creation |
| A surviving inode with a higher number | Only the stock scan raises the table above those. A reset alone does not |
| A later object that is older than the backup | Few files have one, and an inode with a reused number can inherit it |

So the inode stays closed as `other-inode`, and a listing can open it.
