# Without damage, a moved file whose btime was set read as zeros (TREE-2)

**Found.** By a tester, a model. A client set the btime of a file, as Samba does, and moved it to another rank, which stored
its dirfrag first. The file got a new number and no data, and its former name came back.

**Cause.** Two stored dentries with different btimes counted as two inodes, although the source rank's journal had the first
dentry with the second btime.

**Fix.** A journal's later copy of a dentry gives its btime, and a peer's record of a rename from its name makes it a copy.
If a journal is incomplete, a later version with an earlier btime and the same owner is one inode, reported as
`inode-reused`.

**Cost.** A btime that was moved forward before a lost rename still gives two inodes. The later one keeps the data unless it
is smaller.

**Tests.** `JournaledBtimeOfAnOutdatedDentryMakesItACopy`, `InodeIdentityTest`, and `test_changed_btime.py`.
