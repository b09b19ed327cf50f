# An unfound object is deleted while the scan waits (open without ceph-mgr)

**Found by** a tester, a model. A file that lost a later object to `mark_unfound_lost delete` got no finding if the scan was waiting
for that PG, and got one if the command came before `plan`.

**Cause.** A listing includes unfound objects, and the scan takes a later object from the listing without reading it. The deletion
changes neither the PG's version nor the OSD map, so no comparison follows. If only later objects were unfound, the scan did not even wait.

**Fix.**
- Each query of the PG states waits while `ceph health detail` names a PG with unfound objects, so the scan starts after the deletion.
- A PG that it names as recovering is compared after any new OSD map, since its objects may have become unfound. If it may have omitted
  some, ceph-mgr lists them (`test_recovering_pg_that_the_details_omit_is_compared`).
- If a listed data object reads as absent and is no longer listed, the task lists again from its last commit.

**Tried and dropped.** Asking each primary with `list_unfound` needs no ceph-mgr, but by reading it needs the OSD capability `allow *`,
which the runbook's keys lack. Comparing every PG after every scan would read each of the later objects.

**Still open.** Without ceph-mgr the monitors know no PG states, and the later objects of committed pages stay listed.

**Cost.** One monitor command per pool and check, and one more listing for each page with a whiteout. An unfound object now delays the
whole scan, even if the scan would not have read it.

**Test.** `test_unfound_during_scan.py`; its case `no_manager` is expected to fail.
