# A corrupt key `parameters` or `version` left a job unusable

**Found by** a developer, a model, as a limit of the [fix for the other keys](bug-damaged-job-state.md). Every command failed, `--restart`
too, and a half-published filesystem stayed so. A corrupt `version` advised installing a newer release.

**Cause.** `--restart` repaired every other key of the object `job`. It did that before it read the version, so it also overwrote
the control record of a newer format that it could not decode.

**Fix.** `--restart` refuses a well-formed newer version first, and rewrites any other. It rebuilds the parameters from the MDS
map, in the format of the job's plan, and only in order to retire the job. They say that an MDS has run, so the job is rolled back only
if it still holds the interlock. Treating the object as lost would have been shorter, but discards the audit log and the undo images.

**Limit.** Damage that turns the version's digit into a higher one leaves the same bytes as a newer release, and is refused.
After `rados rmomapkey job version` in the job's RADOS namespace, `--restart` replaces such a job.

**Cost.** The job's options are lost with its parameters.

**Tests.** `damaged_state_test.cc`, `ReplacementTest.HalfPublishedJobIsReplacedWithoutLossWhicheverKeyIsCorrupt` and `test_state_damage.py`.
