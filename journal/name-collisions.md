# Two inodes, one name

## Problem

The highest version wins a name, but versions are comparable only within one life of a dirfrag. After a dirfrag's loss,
`scrub repair` creates an empty one, whose versions restart. Users recreated `notes`, and `recover` put the old contents there.
Letting every confirmed dentry win is wrong too: a dirfrag that was rolled back looks the same, and there the backtrace is right.

## Rules by time, and how each failed

Testers, who were models, found each failure by reading the previous fix.

| Rule | Failure |
|---|---|
| A backtrace loses to a dentry whose ctime follows the last write of its object | After a journal loss, it reverted the renames of the generated namespaces, whose objects keep old mtimes. A recovery's own backtrace writes keep the mtime too. A client whose [clock is ahead](bug-clock-offset.md) kept a replaced file's name |
| After a journal loss, only if an MDS was the object's last writer | A file that was overwritten in place took the name of its successor |
| It also loses if an MDS wrote the other inode's backtrace with a later mtime and a higher version of the parent | It was not applied between two backtraces, so a second loss of the dirfrag gave the names to the oldest inodes |
| The same between two backtraces | It failed if a client had overwritten the new file, and after `scan_extents`, which becomes the last writer of each object 0 |
| A hard link has no ctime, so it is dated by the MDS's last write of its dirfrag | Every commit raises that, so a listing of a restored directory let a replaced link win. After `undo`, the last writer was nsrebuild. A link that was only journaled had no date |
| By the earlier of that write and the fnode's mtime | Any other change of the restored directory let the replaced link win. A split stores each leaf with an mtime of 0, so a new link lost |

That left eight known wrong results.

## The version of the directory's inode

Each backtrace records the version of its parent's inode, and the loss of a dirfrag does not restart it. It now orders the candidates.
A hard link or a journaled dentry has no backtrace for the name. It takes the inode's current version, if its leaf has the
directory's last change and is still below the backtrace's version: only a restart gives both.

This was rejected twice before, because a peer rank writes backtraces from a stale replica, and `cephfs-data-scan` restarts
the version. With complete journals, none of the tests' histories shows that. After a journal loss, the mtimes must agree with the
versions. The root has no version in any backtrace, so there the mtimes decide alone, and only if the journals are complete.

It fixed all eight, and deleted five functions and every use of a last writer. The generator had given colliding backtraces
random directory versions, which failed 14 unit tests until it was corrected. It now gives both the same one, so no generated namespace
reaches this rule. Changing that would change the images of the fault tests, so `location_order_test.cc` has the cases instead: every order of
three backtraces' versions, and a dentry against a backtrace after a journal loss, with each kind of last writer.

**Cost.** One read per pool for each candidate of a name that a backtrace claims. By reading, two kinds of entry now lose to a higher
version, and go to `lost+found/name-collision`: a stored primary dentry without a backtrace, and an entry of the root after a journal loss.

## Undecidable

A stored hard link, a backtrace for its name with a higher version, and a directory inode whose version is above the backtrace's:

1. A file replaced the link. The metadata pool was restored, and served until the directory's version passed the backtrace's.
2. The dirfrag was lost, and the link was created at the name of a lost file.

The link keeps the name. The other file is whole in `lost+found/name-collision`, and its finding has the path and the winning inode.

## A peer's rename

`rm -r current; mv staging current`, and the loss of the leader's journal, left the deleted directory at the name. The peer
records the rename with a version of the source dirfrag, which says nothing about the destination. Only times can order
the two: the rename wins unless the destination's leaf was stored with a later mtime, and then loses to every other candidate.
If the clients' clocks are wrong, the other inode goes to lost+found.

A split resets that mtime to 0, as it had for hard links above, so every rename beat every dentry of a leaf that had not changed since. A
[purged file](purged-files.md) took its successor's name that way.

| Replacement for the mtime | Why not |
|---|---|
| The directory's `dirstat.mtime` | Another leaf may have set it, after this one was stored |
| The leaf's rctime | One file with an mtime in the future raises it for good |
| The ctime of the stored dentry at the name | Chosen: that inode had the name at that time |

A stored hard link has no ctime, so in such a leaf it still loses to the rename, with `link-removed`.

**Tests.** `test_name_collisions.py`, `test_use_after_stock_repair.py`, `test_second_dirfrag_loss.py`, `test_hard_link_*.py`,
`test_peer_rename_collision.py`, `location_order_test.cc`, and `PeerUpdateTest.Rename*`.
