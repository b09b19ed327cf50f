# One inode's hard links took quadratic time, and take memory for each link

**Found** by a model that tested the limits, with `test_limits_hard_links.py`. 200,000 links took 243 MiB under a limit of 64. After the removal of 6,000 and 60,000 links that a snapshot has,
with a damaged journal, `plan` took 0.8 and 32.4 s of CPU. The results were right.

**Causes.** The rules for snapshots searched the inode's removals, decisions, snapshot dentries and links once for each link. So did `changes_any_name`.
One task holds all links of an inode: as evidence, as stored links and as remote links, in two sets, and serialized. A decision about a link took 1,064 bytes, for a dentry that only a primary link has.
That task was [also copied](bug-copies-of-computing-tasks.md).

**Fix of the time.** `LocationIndex` finds those records by parent and name. The same cases take 0.5 and 3.4 s.

**Attempt at the memory.** A stored link no longer repeats its address, a decision keeps its dentry on the heap, and one set became a binary search.
200,000 links now take 147 MiB, so the original script passes, and a million take 522 MiB, which fits the default limit. It is still linear.

**Not built: a count in place of the intact links.** Whether a link is intact is known only two stages later, when the names are settled. Even then, these rules need each link:
the snapshots that reach the inode through its directory, the findings for absent clones, the search for surplus links, the choice of the promoted link, and every removal of a purged file's names.
A damaged journal or PG, which is the usual case, enables most of them. So each would have to stream the links, in an order that the evidence does not have.

**Cost.** One allocation for each journaled link, and for each decision about an intact file. With 40% hard links, 3 snapshots and damage, the digest and the audit log are unchanged, and so is the CPU time (1.8 s).

**Tests.** `bench/skewed_filesystems.py --shape removed-links` compares the CPU times, which no test may assert. `test_hard_link_memory.py` remains an expected failure: 30,000 links with names of 250 bytes add 70 MiB under a limit of 32.
