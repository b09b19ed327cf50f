# A test killed the MDS before a split was stored

**Found by** CI, once. In `test_unwritten_object_in_second_pool.py::test_leading_hole_is_not_missing_data[control]`, /images was empty
after the recovery. A model analysed it.

**Cause.** The test splits /images to make the MDS store its dentries, kills the MDS and deletes the journal. `split_directory` waited
for `dirfrag ls`, which lists the leaves as soon as the MDS has submitted the split's journal event. The MDS writes them only after
that event is durable. The files have no objects, so nothing recorded them.

**Evidence.** The OSD delayed half of the MDS's messages by up to 0.25 s (`ms_inject_delay_type = mds`). The test then failed as in
CI. A copy that read the directory's objects before the recovery found no leaf in 11 of 14 runs, some leaves in 2, and all in 1. With
`mds_log_pause` it found none.

**The product lost nothing.** In each of these runs, and with six chosen subsets of the leaves below the unsplit fragtree, the
recovered names were exactly the stored ones.

**Fix.** `split_directory` waits until the four objects exist; the MDS writes each small leaf in one operation. The fixture of
`test_truncations.py`, which did not wait for its split, uses it too. The other tests that split or merge either read the stored
object or flush the journal, which waits for the operation. No assertion has changed, and the product is unchanged.

**Test.** Both `test_unwritten_*` files, under the same delay.
