# The clients of an intact journal in stream format 0 were not read

**Found by** the test suite: once a damaged journal stopped the reopening, this intact one stopped it too.

**Cause.** The scan had learned the legacy format, but the survey of former clients has its own parser. It found no entry, so a
client that only that journal recorded was not blocklisted.

**Fix.** The survey uses the header's format, and reads a legacy stream from its expire position.

**Cost.** Expired entries of such a journal are not searched for clients. If a header wrongly says format 0, the survey finds
no entry, and those clients are left to the [client check](client-check.md).

**Test.** `test_intact_journal_in_stream_format_0_is_not_discarded`.
