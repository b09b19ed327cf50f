# `explain` lost a path after the MDS had split its directory (OPS-10d)

**Found by** a tester, a model. It said that an intact file was in neither tree.

**Cause.** It read live objects by the fragtree in the plan.

**Fix.** After a miss it reads, in one batch, the 25 fragments that can hold the name. The stored fragtree would not do:
it can be in the journal only.

**Tests.** `test_explain_finds_a_path_after_the_mds_has_split_its_directory`.
