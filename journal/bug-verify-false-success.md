# `verify` passed trees with an unreachable file or wrong links (L32)

**Found by** a tester and a reviewer, both models. With a snapshot, a file that had lost its head dentry was "reachable".
An absent snap table, a dangling hard link and a wrong `nlink` passed too.

**Cause.** A snapshot dentry excused any inode, although a purged file keeps no head object. The others had no check.

**Fix.** Only a directory is excused. `dangling_link` and `link_count` are new violations, and `missing_table` covers the
snap table.

`entry_count` compares each leaf's fragstat with its head dentries. An MDS writes both in one operation. It is the only trace of a lost
dentry whose inode has no object.

**Not checked.** An inode's `dirstat` and the recursive statistics. An MDS propagates them lazily, so an outdated sum in a healthy tree
and a corrupt one are the same bytes.

**Tests.** `VerifyTest`, `test_verify_unreachable.py`.
