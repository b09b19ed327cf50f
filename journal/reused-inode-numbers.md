# Two inodes with one number

**Problem.** After a reset of the inode table, the MDS hands out numbers that are in use. nsrebuild took the two dentries
for a rename in flight and removed one: directories merged, and a file with a directory's number was at no path.

## Detection

Types or btimes differ. Reading both dentries again would cost two reads for each of millions of renames in flight, and
a hash of btime does not compress. The plain record holds the seconds from btime to ctime instead, which is one byte for a
file that was written at once. Clients can set btime, so copies that share a name, or that a journal connects, are one inode.

## Repair

| Option | Result |
|---|---|
| Report it, and keep the merge | One user's entries stay in another's directory |
| Send the directory's entries to lost+found | The evidence could place them |
| Renumber the file, and copy its objects | The plan would hold file data without bound |
| Renumber the inode that needs no data objects | Chosen |

Two files with data share their objects, and the later one has overwritten the earlier one's first bytes. Keeping the later
would hide the rest of a larger, earlier file, so the larger keeps the objects.

Two directories share their dirfrags. An entry that is older than the later directory follows the earlier one, unless its
backtrace shows that it was moved into the later one.

A new number is the old one XOR a mask that maps every used block to an unused one, so tasks need no coordination.
A third inode was at first merged with the second as a duplicate dentry. Each part of the evidence is now split again, and
each displaced inode of a number has a mask of its own.

Snapshot dentries follow by the same rule as head dentries, or if they end before the later directory begins. Leaving them
behind lost them with the dirfrags, and gave the snap table's snapshots to the wrong inode.
