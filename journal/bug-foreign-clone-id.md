# A client's clone id made a later recovery delete snapshot entries (INPUT-13)

**Found.** By a tester, a model, who wrote one object under the snapshot context 2^40 - 1. The recovery moved the snap
table beyond 2^40, and the next one rejected all newer snapshot dentries as corrupt.

**Cause.** Any clone's id counted as used, although any client can choose one.

**Fix.** A clone's id counts only within 2^24 of the ids in the metadata and the OSD map.

**Cost.** If all of those are lost, the ids of more than 16 earlier skips of the table are not found.

**Tests.** `test_foreign_clone_id_does_not_spoil_later_snapshots`.
