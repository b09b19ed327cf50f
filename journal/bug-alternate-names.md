# A restored name broke the listing of a case-insensitive directory (H9)

**Found.** By a model, on Ceph 20. After a recovery had promoted a hard link or restored a dentry, its name was listed as
empty, and `ls` failed for the whole directory.

**Cause.** A client lists such a directory by its alternate names, and the repair wrote an empty one.

**Fix.** A promoted link keeps its own alternate name. Any other new dentry gets its stored, case-folded name, and
`name-encoding-lost` if only a backtrace had it.

**Cost.** A promoted link is read once more. A directory that is also encrypted still gets no alternate name.

**Tests.** `AlternateNameTest`, on encoded objects, since Ceph 16 and 18 lack the feature.
