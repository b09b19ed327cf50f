# Readable journal entries were discarded (L17)

**Found.** Listed as a limit by the authors. A tester, a model, showed that it needs no reset: a busy MDS's header lags, and
the loss of three objects from `write_pos` on dropped every later entry. An intact journal with `mds_journal_format = 0` was
dropped whole.

**Cause.** Entries behind a gap were dated only against entries before it, and with none they counted as leftovers of a
forced reset. The old framing was not implemented, and its header counted as corrupt.

**Fix.** A reset writes the header after the last leftover, and the MDS deletes leftovers ahead of its writes. So an entry
that is stamped later than the header object's mtime is live, and so is everything before it. Damage can only make that
mtime later, which gives the earlier result. The parser reads format 0 up to its first lost byte; that format has no
sentinel to resynchronize on.

**Rejected.** Dating by the `expire_pos` of subtree maps: a discarded journal that was never trimmed has the same value as
the new one.

**Large entries.** A length above 256 MiB counted as corrupt, because the parser would buffer the stream up to the claimed end. It now
reads those last 8 bytes first, and buffers the entry if they hold its offset. No MDS was made to write such an entry; the test
builds one. Decoding it can exceed the memory limit.

**Cost.** A journal of format 0 is read two more times.

**Tests.** `EntriesBehindAGapAreLiveIfOneIsLaterThanTheHeader`, `LegacyStreamIsReadUpToItsFirstGap`,
`EntryAboveTheBufferLimitIsRead`, `CorruptLengthAboveTheBufferLimitDelaysNoEntry` and
`test_journal_salvage.py`.
