# No test showed that the simulation detects a thawed publisher

**Found by** a reviewer, a model, who removed `release_faults()` and the wait after it from `scenario.cc`.

**How it showed.** The former `SimulationTest.CatchesUnguardedPublication` failed under that removal, and its replacement passed.

**Cause.** The replacement applies the late writes itself, so it does not use the scenario's release of faults. The former test depended on
the few seeds that reach the race: 2 of 500 when this was fixed.

**Fix.** A directed case freezes the publisher's `SimulatedNode` before its first dentry write. Only the scenario's thaw and wait let that
write reach the store. No directed case covers the writes that `Network` holds.

**Failed attempt.** The first version selected the write by its version guard, which the injected defect removes, so nothing was frozen.

**Test.** `SimulationTest.CatchesUnguardedPublicationByAThawedPublisher`, and `NoThawedPublisherChangesAServedFilesystem` for the product.
Both fail under the removal.
