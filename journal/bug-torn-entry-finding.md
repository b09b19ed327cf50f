# An entry that a crash has torn is reported as `journal-damaged` (open)

**Found by** a model, on undamaged crashes.

**How it shows.** The journal ends with a full object whose last entry is incomplete. The finding has the severity `lost`, and the job stops for
the client check.

**Why it is open.** The MDS saves `write_pos` lazily, so these histories leave the same header and objects:

1. The MDS crashes after it has written one object, and before it has written the next.
2. It writes both, and acknowledges the requests and sessions in the second. That object is then lost.

The test builds the first state by the second history. Without the finding, the second would lose acknowledged changes silently, and could leave
a client unfenced. The tree is that of replay in both.

**Test.** `test_entry_that_a_crash_has_torn_is_not_reported_as_damage`, expected to fail.
