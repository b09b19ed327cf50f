# An undersized data PG with a wrong count had no way forward

**Found by** a tester, a model, with the script that became `test_count_in_undersized_pg.py`. No release has the bug.

**Symptom.** One of three OSDs was down for good, and the other two lacked an object that the PG's statistics count. The job was refused with the advice to run `ceph pg repair`, which Ceph does not do for an undersized PG.

**Cause.** The count of listed objects took every deficit for a damaged primary.

**Fix.** If the OSD was down when the job began, the devices of all remaining copies of that PG are digested. If they are equal, and have no more objects than the scan has listed, no OSD that is up can supply more.
The job goes on with `replica-unreadable`, which gives the number of objects.

| History with the same deficit | Result |
|---|---|
| Only the primary lacks the object | The sums differ: refused |
| The primary's table is damaged, and it omits objects silently | Its reader meets the wrong checksum: refused |
| The scanned primary lacked the object, and has since failed | The others have more than was listed: refused |
| The OSD fails during the job | Refused, so that no fault changes the audit log |

**Cost.** One stage for such PGs only.

**Open** without device access. librados lists only the primary, and can ask a replica only for an object whose name is known. So it cannot tell this history from the first two, in which a repair would overwrite the good copy.
The refusal's step, to replace the OSD first, needs a spare one.
