# A directory that was renamed and renamed back got its temporary name (H2)

**Found.** By a model that compared 0.2.0 with 0.1.0, which was right.

**Cause.** A rule for stale replicas moved a directory if a descendant's claim was as new as the own backtrace. `mv run
run.tmp`, a flush of one child and `mv` back meet that condition with no peer involved, since the lost journal held the
backtrace write.

**Fix.** The rule only reports. Its end-to-end test passes unchanged: on a real MDS the rule had never been what decided.

**Rejected.** Requiring that a peer wrote the claim: a backtrace does not name its writer. Requiring two names at one
version: that proves a peer's rename, but not that it was the last.

**Limit.** The two histories leave the same claims, so a rename that only a peer's backtraces record is reported and not
applied (L16).

**Cost.** None.

**Tests.** `RenameAfterTheOwnBacktraceIsReported`, and the case `directory_renamed_and_renamed_back`.
