# A deep scrub makes an intact journal count as reverted (open)

**Found by** a tester, a model, who tested [the check for reverted journals](bug-suspended-client.md).

**How it shows.** After a deep scrub of a replicated metadata pool, `recover --yes` says that the journal is damaged, and does not reopen.

**Cause.** The scrub stores a missing data digest, which raises the object's log version and not its user version, as a revert does.

**Fix.** None yet.

**Test.** `test_deep_scrubbed_journal.py`. Its `scrubbed` case is expected to fail. It passed with one replica.
