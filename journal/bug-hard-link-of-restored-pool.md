# A replaced hard link takes its successor's name once an MDS has stored the outdated dirfrag

**Found by** a tester, a model, who read the fix in `bug-hard-link-after-dirfrag-loss.md`.

**How it shows.** A rename replaces a hard link, and the metadata pool is restored to an earlier state. An MDS starts, and a client
only lists the directory. After `recover`, the name has the old contents, and the newer file is in `lost+found/name-collision`. The
newer file kept its name before that fix, and still does against a primary dentry.

**Cause.** `get_commit_time` dates the link by the mtime of its dirfrag's object. Every commit raises that, also one that changes no
entry.

**Fix.** The link's time is the earlier of that mtime and the fnode's, which only a change of an entry raises.

**Cost.** By reading, a link that a client with a slow clock has created can lose its name again.

**Test.** `test_hard_link_of_restored_pool.py`, whose `link` case failed before.
