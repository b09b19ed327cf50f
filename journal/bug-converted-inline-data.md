# A file served its old inline data

**Found.** By a tester, a model. A client moved inline data to object 0 and overwrote it, and the journal was lost. The file
had its old contents, with no finding.

**Cause.** Inline data was dropped only if the object was larger than the recorded size.

**Fix.** If a journal is incomplete, an inline file whose objects have data was converted.

**Cost.** None.

**Tests.** `InlineFileTakesTheDataOfItsObjectOnlyIfAJournalIsLost`, and `test_inline_conversion.py`.
