# The workload's oracle rejected files that were at their right paths

**Found.** By a model, when two of the three histories of `test_snapshots_on_three_ranks` began to fail with "not at its
newest claim". The client's history showed that it had renamed each of those files to exactly that path.

**Cause.** The recovery had learned to take a rename's destination from the rollback record of the source's rank, if the
leader's journal is lost. The oracle decoded only metablobs, so for it the source was the only claim.

**Fix.** The oracle decodes that record too, and counts the destination as a claim at the source's version.

**Cost.** None for the product. The oracle accepts either location for such a file, unless another record decides.

**Tests.** `test_snapshots_on_three_ranks`, with its seeds, workload and damage unchanged.
