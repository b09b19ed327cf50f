# A scan of the replicas hid that the primary lacked an object

**Found by** a model that tested the [scan of replicas](replica-scan.md), with the script that became `test_primary_behind_scanned_replica.py`. No release has the bug.

**Symptom.** The primary lacked a file's first object, and its host had no agent. The job ended with exit code 0, and the file read as zeros. A later write replaced the good copies too. A scan of the primary refuses that cluster.

**Cause.** The scanned replica had as many objects as the PG's statistics, and the digests of a scanned PG omit the copies whose devices no worker can read. So nothing examined the copy that clients read.

**Fix.** `count_primary_objects` lists the names in each such data PG through librados. A primary with fewer objects than a replica refuses the plan.
The counts include whiteouts, which the OSDs may trim at any time. So the replicas are counted once more, after the listing, before a refusal.

**Cost.** None while every primary's devices can be read. A dead agent's OSD serves a listing of its data PGs, with no read of an object, beside the planner. That was not timed.

That count missed a PG whose replicas' agents had failed too, and [a checksum](bug-scanned-copy-not-compared.md) has replaced it.
