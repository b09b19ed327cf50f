# One flipped bit in a journal's expire position discarded readable entries

**Found.** By a tester, a model: about 40 of 100 unflushed symlinks were gone, and the report named 625 lost bytes.

**Cause.** The header's `expire_pos` was trusted although no entry starts there.

**Fix.** If an intact entry spans it, the header counts as lost.

**Cost.** One more read per journal.

**Tests.** `ExpirePositionInsideAnEntryLosesNoEntry`.
