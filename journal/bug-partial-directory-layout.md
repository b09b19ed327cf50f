# No file can be created below a directory with a corrupt layout

**Found.** By a tester, a model. One bit of the stripe count in an empty layout was flipped. The recovery reported nothing,
and each create below the directory gave EINVAL.

**Cause.** Any layout without an object size counts as empty, while the MDS compares every field.

**Fix.** The scan flags a directory's layout that is neither empty nor valid. It keeps a usable pool and RADOS namespace and gets the
default striping, or else is removed. Both are reported as `layout-inferred`.

**Cost.** None.

**Tests.** `DamagedFieldTest`, and `test_files_can_be_created_below_a_directory_with_a_partial_layout`.
