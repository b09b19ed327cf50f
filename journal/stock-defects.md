# Defects of Ceph 16.2.15 that affect the tests

The reference of the [random workloads](random-workload.md) is the MDS's own replay, so each defect of the stock MDS first
looked like one of nsrebuild. `tests/e2e/harness/stock_defects.py` has the corrections of the reference.

| Defect | Handling |
|---|---|
| A scrub never ends at a fragmented directory whose inode is on another rank | the check pins that directory to its parent's rank |
| After a failed rename, libcephfs blocks on the next lookup of the destination | the workload issues only valid renames |
| A client's cached listing can lack an entry, so that `rmdir` fails with ENOTEMPTY | the workload goes on |
| An MDS that rolls back a rename after replay can reject a valid dentry as "newly corrupt", and abort | that check is off for the reference replay, and on for every MDS that starts after `recover` |
| File recovery gives an open striped file a wrong size if its data ends in the first object set | the reference gets the size that the objects show |
| File recovery can undo the truncation of an open file, whose object still has the earlier bytes | none: the seed fails, and `repeat_crash.py` shows that replay contradicts the client's calls |
| After a purge, the MDS can write the backtrace of a snapshot's inode, which leaks an empty object | its `attributes-lost` in lost+found is accepted |
| File recovery gives an open sparse file the mtime of an object 0 that has only a backtrace | with damage, the newest mtime of its record and its other objects is accepted too |
| File recovery gives a killed client's file the mtime of a backtrace write, or of a write before its times were set | without damage, the newest mtime of its record and its later writes is accepted too. An ignored object with data needs `mtime-uncertain`, and either a daemon as the last writer of object 0 or a `time_warp_seq` above 0 |
| Replay can drop a stored snapshot dentry or old inode, and purge or truncate a file that a snapshot needs | the reference gets each value that the crashed cluster's records and clones prove |
| Such a purge can also follow `recover` | if the reference has the same damage entry, it is removed, and no second recovery is checked |
| Replay can keep a directory's mtime from a rename that it rolls back, or lose a newer one | the reference gets the time that the records prove |
| A split discards a dirfrag's mtime that the inode has not gathered | the reference gets the journaled mtime of that dirfrag |
| Replay keeps the ctime from a hard link's rename that it rolls back | the reference gets the ctime of the newest committed record |
| A new snap realm lacks the older snapshots of a directory that was moved below it, and the MDS then discards their dentries | `recover` adds them; the reference's `.snap` gets each name whose snapshot contains the directory |
| A rank omits a hard link from a listing if it fails to open the inode | the reference gets the name if a remote dentry records it and `nlink` counts it |
| After replay, `.snap` can lack an ancestor's snapshot until the next restart | the reference is also read after a restart, and either result is accepted |
| A renamed directory gets no realm for the snapshots that precede it, so an older directory that was moved below it loses their `old_inodes` and dentries | a stock copy shows the same in later use, if replay has kept that directory's snapshot dentry |
| In rejoin, a rank other than 0 can fetch a dirfrag for its open file table before it has the root's realm, and discards the dentries and `old_inodes` that only the root's snapshots need | a stock copy shows the same after a failover, if it has stored them; `recover` removes the open file tables |
| After a directory is moved to another rank's directory that then gets a snapshot, a write can remove a file below it from that snapshot, with no copy and no clone | without damage, `recover` [omits it too](bug-replica-discards-old-inodes.md#one-event-has-a-dentry-twice); after a journal loss it keeps the entry with a finding, and the seed fails |
| Unlinking a hard link on another rank can remove it from an old snapshot | a stock copy shows the same in later use |
| The journal event of a rename or an unlink on one rank lacks the `old_inode`, so a failover alters a snapshot | likewise; `recover` stores an `old_inode` where replay does |
| A rename across ranks can leak a write lock, so that `flush journal` never ends | likewise |
| A cap update during a snapshot's removal on another rank can abort rank 0 with "newly corrupt dentry" | it does not recur |
| With snapshots, a rename across ranks can leave the old backtrace, which scrub reports | no scrub follows later use |
| A directory's times in a new snapshot, the root's ctime and the ancestors' names in `.snap` depend on timing | they are not compared after later use |
| Extending a file by `truncate` stores an uninitialized mtime | later use sets the mtime afterwards |
| A stopping rank can abort in `scatter_writebehind` | that is the seed's crash; if the reference copy crashes or hangs, the seed draws another history |
| Until a rename over a hard link is safe, libcephfs 18 can report the inode's other name as absent (58 of 80 times; 0 of 80 after a sync) | `stop_unflushed` syncs before it reads the tree |
