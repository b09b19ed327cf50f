# A deep scrub made an intact journal count as reverted, and hid a write after the plan

**Found by** a tester, a model, who tested [the check for reverted journals](client-check.md).

**How it showed.** After a deep scrub of a replicated metadata pool, `recover --yes` said that the journal was damaged, and did not reopen.
After one of a data pool, `publish` accepted a plan although an object had grown since, so the file lacked the new bytes.

**Cause.** The scrub stores a missing data digest, which raises the object's log version and not its user version, as a revert or a
trimming does. The lab's single replica had hidden that write.

**Fix.** Of the three, only the scrub records an OSD as the last writer. `decode_object_info` then returns the object's prior version.
It costs nothing.

**Tests.** The `scrubbed` case of `test_write_after_the_plan_is_kept` failed before.
`WriteOfAnOsdGivesThePriorVersion` covers the decoder.
