# A copy of a dentry took the place of the original

**Found.** By a model that repeated field incidents (`primary_dentry_duplicated`).

**Cause.** Two stored dentries of one version were ordered by parent and name, although the inode's own backtrace names one
of them.

**Fix.** The own backtrace breaks that tie. The lab's model of the rules has the same change.

**Failed attempt.** The first version changed only the winner. The lab's checker failed, rightly: the audit log lists the
winning claim first.

**Cost.** None.

**Tests.** `OwnBacktraceDecidesBetweenDentriesOfOneVersion`.
