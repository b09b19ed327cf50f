# One oversized xattr stopped every recovery (INPUT-14b, INPUT-14c)

**Found.** By a tester, a model. A `symlink` xattr of 85 MiB failed each plan. One backtrace of 2.5 MB, with 9,000 invented
ancestors, took 1.8 GiB of memory and did not finish in 100 s. Any key that may write to a data pool suffices.

**Cause.** The scan passed on xattrs of any size, and the plan writes a whole backtrace and path for each rebuilt ancestor,
which is quadratic.

**Fix.** A symlink target above `PATH_MAX`, or a layout above 128 KiB, is corrupt. Only the first 128 KiB of a backtrace in a
data pool count.

**What else was tried.** Calling a long backtrace corrupt was rejected by reasoning: the plan writes such backtraces for a
tree that really is that deep, and its check would refuse them.

**Cost.** If all metadata is lost, a chain of more than about 4,000 directories with no file in between goes to lost+found in
two pieces.

**Tests.** `test_extreme_values.py`.
