# Synced writes to a sparse file were discarded after a recovery (TREE-3)

**Found.** By a tester, a model. A lost journal had a truncation inside the trailing hole of a file, and a write to its
middle. After the recovery, further writes to that object read back as zeros.

**Cause.** Only object 0 and the last objects were read for their `truncate_seq`, and the truncation had touched neither. The
OSD discards a write beyond the end of an object that has a higher sequence.

**Fix.** If a journal is incomplete, every object of a file that has holes is read.

**Cost.** One read for each object of each sparse file, after the loss of a journal. A file without holes is not examined, so
an extension and a truncation that were both lost can still go unnoticed.

**Tests.** `LostTruncationThatOnlyAMiddleObjectRecordsRaisesTheSequence`, and `test_truncate_sequence.py`.
