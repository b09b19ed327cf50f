# The mount listed a half-written directory of a replaced job (I10)

**Found.** By a tester, a model. After `--restart` with the writes kept, a fragmented directory listed 77 old and 3
repaired names. Reviews found the same after a recreated MDS map, with a job in another state pool, and after an
interrupted `undo`.

**Cause.** The mount took the stored objects for the old view, unless they belonged to the one job that it followed.

**Fix.** It also overlays the prior values of replaced plans, until an MDS is known to have run, and follows a stale,
half-published job without its lease. It keeps a job number per state pool, and closes if a job that it cannot follow
writes. A restoration first discards the job's commits.

**Other attempts.** Rolling back or completing the half-written directories fails if the parent's dentry has the other
fragtree. EIO for them was rejected, because the root is usually one. The overlay first ended at any stale job, but a
recreated MDS map changes no object, and the mix was back.

**Cost.** One field in the control record. A job that 0.2.0 has retired lacks it, and gets no overlay.

**Tests.** `HalfWrittenDirectoryTest`, `RecreatedMdsMapTest`, `HalfRevertedDirectoryTest`.
