# One flipped bit in a journal header discarded the journal (INPUT-15)

**Found.** By a tester, a model. With the header deleted instead, everything was recovered.

**Cause.** Any valid layout was accepted. With a wrong object size, no entry is at the offset that it records.

**Fix.** If the header has another object size or stream format than the default, the entries are counted both ways, and the
default is used if it finds more. The header's positions stay in use, and it is reported as damaged.

**Cost.** Such a journal is read two more times.

**Tests.** `CorruptObjectSizeOrStreamFormatLosesNoEntry`, and
`test_damaged_object_size_in_the_header_does_not_discard_the_journal`.
