# The check of the plan withdrew a correct snapshot entry

**Found by** two testers, both models, with `test_tree_plan_correction.py` and `test_record_peer_link_in_snapshot.py`.

**How it showed.** A hard link was renamed to a rank that took a snapshot and lost its journal. The snapshot lost the link, with `plan-corrected`.

**Cause.** The rules use the peer's record of the rename, which has the link's `first`. The check knew no such record, and took the entry for a guess.

**Fix.** That record is one of the check's facts.

**Rejected.** Marking the entry as inferred, as one tester proposed. It is recorded, and would have become root's.

**Cost.** None.

**Tests.** `test_plan_correction.py` and `test_peer_link_in_snapshot.py`.
