# A backfill, a merge or snapshot trimming confuses the comparison (ENG-2, K8)

**Found by** testers, who are models. After any backfill, the failure of one OSD made the job stale, and discarded the scan. A second
backfill hid a real removal. PG merges and snapshot trimming gave the same false "another program has written".

**Cause.** A backfilled replica has `last_user_version` 0 until the PG's next write, and a merged PG may continue from the lower of
two versions. Every object then looked newer than the baseline, or 0 was equal to 0. Trimming removes whiteouts, which the scan
had listed as objects.

**Fix.** An object is written if its last write has a later OSD map epoch than the baseline. Versions decide only within that
epoch, in which no backfill or merge can end. Trimming also sets the epoch, but leaves the object's version below its log
version, which no client's write does. A PG with version 0 is compared after any new OSD map.

Wrong guess: that with snapshots, the absence of a later data object can be ignored altogether. An existing test removes one under
a snapshot. Its whiteout has the version of the removal, and counts if that lies between the PG's two recorded versions.

**Cost.** In a filesystem with clones, a later data object that vanishes without a whiteout is not noticed, because the scan only
lists such objects. PGs with version 0 are listed at each comparison.

**Tests.** `test_backfill.py` and `PoolStateTest`.
