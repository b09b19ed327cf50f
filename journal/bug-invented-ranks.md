# One foreign object invented MDS ranks (INPUT-6)

**Found.** By a tester, a model. An empty object, or one flipped bit, had an inode number in rank 4's range. The next
recovery waited forever for four more MDS daemons.

**Cause.** The plan wrote an inode table for the rank of any number, and the next job took that table for proof of the rank.

**Fix.** A rank outside the job gets a table only if all lower ranks have one, and one of its inodes has attributes, a
dirfrag or a backtrace in the first data pool.

**Cost.** If a rank has lost all of its own objects, and a lower one has too and never created an inode, its numbers are not
protected. The first job did not register such a rank before either.

**Tests.** `OnlyAnMdsBacktraceOfTheNextRankShowsThatItHasExisted`, `test_empty_object_does_not_create_ranks` and
`test_damaged_inode_number_does_not_create_ranks`.
