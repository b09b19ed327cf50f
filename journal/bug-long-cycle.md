# A cycle of more than 10,000 directories stopped the plan (E5)

**Found.** By a model that measured the limits.

**Cause.** One cut left a path above the depth limit. Below that limit the cost was quadratic, since each backtrace repeats
its path.

**Fix.** A cycle is also cut at every 2,000th directory.

**Cost.** A longer cycle is in lost+found in pieces. No path of that length fits `PATH_MAX`.

**Tests.** `LongCycleIsCutIntoPieces`.
