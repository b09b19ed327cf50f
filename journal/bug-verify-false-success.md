# `verify` passed trees with an unreachable file or wrong links (L32)

**Found by** a tester and a reviewer, both models. With a snapshot, a file that had lost its head dentry was "reachable".
An absent snap table, a dangling hard link and a wrong `nlink` passed too.

**Cause.** A snapshot dentry excused any inode, although a purged file keeps no head object. The others had no check.

**Fix.** Only a directory is excused. `dangling_link` and `link_count` are new violations, and `missing_table` covers the
snap table.

**Open.** Statistics are still not checked. An MDS propagates them lazily, so a healthy tree can have outdated ones.

**Tests.** `VerifyTest`, `test_verify_unreachable.py`.
