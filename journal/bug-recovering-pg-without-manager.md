# Open: without ceph-mgr, a recovering PG loses an object unnoticed

**Found by** a model, as a limit of the fix in `bug-unfound-during-scan.md`.

**How it shows.** A PG's primary lacks object 1 of a file during `plan`. The OSD that has it is lost, and the operator deletes the unfound object.
`recover` publishes the plan, and the file has no finding.

**Cause.** The scan only lists later objects, so the primary does not fetch them. Only ceph-mgr knows that the PG was recovering. The same holds, by
reading, if `ceph health detail` omits the PG and the key lacks `mgr 'allow r'`.

**Not fixed.** These histories give the job the same listing, PG version, primary and OSD maps:

1. The PG was clean, and a replica failed.
2. The PG was recovering, that replica had the only copy, and the operator deleted the object.

Only a second listing separates them. Without PG states, that means a comparison of every PG after any OSD failure, which was not built.

**Test.** `test_recovering_pg_is_compared_without_a_manager` is expected to fail. Its first version passed, because the lost OSD was the primary. In the
second, the preflight's sample read the object, which made the primary fetch it.
