# A cycle above a pinned directory stopped the whole recovery

**Found by** a tester, a model, with `test_limits_cycle_depth_error.py`. It stopped 24 of 122 random recoveries with pins.

**How it showed.** Two directory renames were in flight above a directory that is pinned to a rank with a damaged journal. `recover` exited with 3:
"nested more than 10000 levels deep", on a tree of depth 4. Three lost objects did the same with a complete journal.

**Cause.** `Ancestry::list_chain` required rows without a cycle, and the depth limit was its only guard. `cut_cycles` emits a decision, but the row keeps its link
until `fill_lost_found`. Three callers were added to stages before that: `list_uncertain_subtrees`, `has_incomplete_directory` and `StaleLinkFinder`. The lab pins only
top-level directories, so its cycles were never above a pin.

**Fix.** `list_chain` ends at the first repeated inode, whatever the stage, so no caller has a precondition. A cycle that survived the cut would still fail
the check of the plan, because its chain does not reach the root.

The depth limit is deleted too. A real tree of that depth stopped every other repair in the same way. A repair writes backtraces of the length that the MDS has
already written, so the limit protected nothing.

**Rejected.** Revising the row in `cut_cycles`: an evicted row has no ownership, which the checks of access in `place_inodes` need. Moving the three callers behind
`fill_lost_found`: one of them decides names, which precede the cut.

**Cost.** None measured. Brent's algorithm adds one comparison per step. A pinned directory in a cut cycle is covered by the `subtree-uncertain` of `/`, or has its own
if a complete journal names it as a bound.

**Tests.** `test_cycle_before_cut.py`, whose three cases other than the controls fail on 0.4.0, and `DeepTreeTest`.
