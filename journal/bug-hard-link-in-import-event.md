# A hard link that an intact journal holds in an import event is lost (open)

**Found by** a tester, a model, with random histories and damaged dentries.

**How it shows.** A directory with a stored hard link moves to another rank, which journals its entries. The dirfrag is then lost.
`recover` restores the files with their attributes from that event, but not the link, and resets the journal. `link-count` says that
the name cannot be recovered. After a stock replay, the link can be read.

**Cause.** `extract_lump` skips every remote dentry that is not dirty.

**Not fixed.** Such a link could count as a peer's renamed one does: only if `nlink` has room for it.

**Test.** `test_hard_link_in_import_event.py`, whose `clean` case is expected to fail.
