# A file that was rewritten after a truncation came back empty (TREE-1)

**Found.** By a tester, a model. The MDS stored a dirfrag while it truncated a file to 0. A client then wrote and synced
55,000 bytes, and the journal was lost. The file came back with size 0, and its findings had the severity `repaired`.

**Cause.** A size never grew if the dentry recorded a truncation in progress. But an object that has the `truncate_seq` of
the inode was already trimmed, so its bytes beyond the size are later writes.

**Fix.** That exception is deleted. Such a file keeps its `truncate_seq`, and the MDS repeats the truncation, which the
rewritten objects ignore.

**What else was tried.** The suggested fix would have raised `truncate_seq` as for any growth. It was not used: a client can
write before the MDS has trimmed every object, and the untrimmed ones would then show their old bytes.

**Cost.** None.

**Tests.** `WriteAfterAStoredTruncationGrowsTheFileAndKeepsTheTruncation`, and `test_finished_truncation.py`, whose window is
a race.
