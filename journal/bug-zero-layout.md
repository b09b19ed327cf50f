# A record with an all-zero layout was ignored (H11)

**Found.** By a model that repeated field incidents. The file lost its attributes, and a journal event all of its changes,
although stock Ceph keeps both.

**Cause.** The plausibility check required a valid layout of every file.

**Fix.** Such a layout counts as lost, so the file gets that of its `layout` xattr, or the default.

**Cost.** None.

**Tests.** `ZeroLayoutTest`.
