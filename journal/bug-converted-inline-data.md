# A file served its old inline data

**Found.** By a tester, a model. A client moved inline data to object 0 and overwrote it, and the journal was lost. The file
had its old contents, with no finding.

**Cause.** Inline data was dropped only if the object was larger than the recorded size.

**Fix.** If a journal is incomplete, an inline file whose objects have data was converted.

**Cost.** None.

**Tests.** `InlineFileTakesTheDataOfItsObjectOnlyIfAJournalIsLost`, and `test_inline_conversion.py`.

**The same mistake elsewhere.** The same tester then truncated an inline file in a lost journal. That raises the
`truncate_seq` of its empty object, which was ignored for inline files, so the OSD discarded the writes after a later
conversion. The sequence is now raised, and the file keeps its last known inline data with `data-uncertain`: see
`test_inline_truncation.py`.
