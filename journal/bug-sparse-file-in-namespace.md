# A sparse file in a RADOS namespace was reported, and fenced its subtree

**Found by** `test_writes_are_served_by_a_stock_mds` in CI, after [a fix](bug-unreported-absent-objects.md). A developer, a model, then changed that test's workload
and listed the result as a limit. Both were wrong, and are reverted.

**How it showed.** Without any damage, a file that was written only at 13 MiB got `data-uncertain`, and the mount refused writes in its directory.

**Cause.** Every absent object 0 in a RADOS namespace counted as possibly lost. The finding came with the loss marker, whose write makes the directory a planned one.

**Fix.** The MDS does not create object 0 there, so its absence says no more than another object's. The doubt remains, but changes nothing, and so fences nothing.
Taking it for a hole in a file with a further hole [hid a loss](bug-lost-leading-objects-in-namespace.md), and is undone.
The marker was needed only because a client's permission check creates an empty object 0. That object now counts as absent without a marker.

**Rejected.** Reporting only files without any object would miss a dense file that has lost its start. `truncate` to a larger size leaves the same dentry
as a write whose only object is lost, so that case keeps its finding and does not get "No damage".

**Cost.** A sparse file that starts with a hole keeps its finding.

**Tests.** `test_lost_object_in_rados_namespace.py`, and the original workload of `test_mount.py`.
