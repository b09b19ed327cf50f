# Equal digests hid that the scan had read another copy

**Found by** a model that tested the [digests](replica-digests.md), with the script that became `test_replaced_bad_primary.py`. No release has the bug.

**Symptom.** The primary lacked a dentry. The job was killed between the scan of that PG and its digests, and the OSD was replaced. The resumed job published a file with two names and a link count of 1.

**Cause.** The keys of the dirfrags with fewer dentries than their statistics were not counted again in a PG with equal digests. But those digests were of the new copies, and nothing related them to the scan.

**Fix.** The digests also count the omap keys of the dirfrags. Unless their total equals the scan's, the keys are counted again in every PG, as before the digests existed.

| Rejected | Reason |
|---|---|
| Require a sum from the scanned OSD | A replacement can have the same id, and `pg repair` keeps it |
| Always count again | A stage, and reads of each such dirfrag, in every run |

**Cost.** None if every PG has a readable device.

That count missed a wrong value under the right key, and [a checksum](bug-scanned-copy-not-compared.md) has replaced it.
