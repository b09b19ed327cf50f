# A directory returned to a name that it had left (TREE-7)

**Found.** By a tester, a model. A rank had journaled `mv run run.hold` as a peer, and was no longer a peer when it was
renamed back.

**Cause.** A peer's rename applied whenever it started at the winning location.

**Fix.** If the peer had the source dentry, a higher version at the source is later. Otherwise the peer's version may be
stale, so a copy at the source that changed after the rename stays, and is reported.

**Rejected.** Comparing the own backtrace's version with the peer's copy, as the report suggested: a stale replica is the
very case for which the rule exists. An earlier fix compared whole seconds, which misses a quick rename back; a directory's
`rctime` is exact.

**Cost.** None.

**Tests.** `WitnessedRenameBeforeTheDentryIsOnlyReported`, `WitnessedRenameAfterTheDentryApplies`, and
`test_obsolete_peer_rename.py`.
