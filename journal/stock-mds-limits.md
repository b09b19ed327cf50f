# Trees that are consistent and still unusable

`verify` and the unit tests accepted both of these results. Only the cases in `tests/e2e/cases` on a real MDS
showed that they were wrong.

## A fragmented root

The planner treated the root like any directory and kept its fragtree. The MDS then marked rank 0 damaged at
start. Replaying a journal reset opens the root's unsplit fragment, whatever its inode says. A healthy MDS never
does that, since its subtree map names the fragments.

One option was to write a subtree map into the fresh journal. That copies more of the MDS's state machine, for every
release. Merging the root's fragments uses the existing path for leftovers, and the MDS splits it again when it
needs to. So a base inode is always unsplit, and a healthy filesystem with a fragmented root has a finding.

## The lost+found of cephfs-data-scan

The first rule reused any `/lost+found` that root owns. The stock tool gives its own the system inode number 4, and
in a system directory the MDS permits only `unlink`. So `rmdir /lost+found/no-backtrace` failed with EROFS, forever.
The planner now leaves inode 4 alone and creates `/lost+found.1`. Its own lost+found has an ordinary inode number for
the same reason.
