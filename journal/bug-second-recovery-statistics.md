# A second recovery rewrote statistics (G7)

**Found.** By the random feature workload, in a review by a model. It was harmless, and the most frequent failure of that
workload.

**Cause.** There were two. A repeated `data-missing` or `data-uncertain` counted as a change, so the planner passed on all
pending statistics. And a striped stray that the MDS had emptied for a snapshot grew again, since the MDS leaves the later
stripe units in its object 0.

**Fix.** A verdict that only reports is no change. An emptied stray that has only object 0 keeps size 0.

**Cost.** None.

**Tests.** `RepeatedDataFindingLeavesPendingStatistics` and `EmptiedStrayTest`.
