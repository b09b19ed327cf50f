# Open: no file can be created below a directory with a corrupt layout

**Found.** By a tester, a model. One bit of the stripe count in an empty layout was flipped. The recovery reported nothing,
and each create below the directory gave EINVAL.

**Cause.** Any layout without an object size counts as empty, while the MDS compares every field.

**Why it is open.** For lack of time. The untried fix is to flag such a layout in the scan, and remove it or give it the default
striping.

**Tests.** `test_files_can_be_created_below_a_directory_with_a_partial_layout`, which is expected to fail.
