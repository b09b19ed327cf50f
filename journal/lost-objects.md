# Telling lost objects from holes

**Problem.** After one data PG's objects were removed, the only finding was `backtrace-missing`, "repaired", and the new
backtrace hid the loss from a scrub.

RADOS keeps no record of an absent object, and an inode none of its holes. An absent last object proves nothing either,
since `ftruncate` extends a file without a write. Object 0 differs: the MDS creates it for every file.

| Option for later objects | Result |
|---|---|
| Report every absent object within the size | Every sparse file of a healthy filesystem is reported |
| Report those in empty PGs | Misses a PG that got new objects since, and misfires in small pools |
| Report those in PGs that lost an object 0 | Misses pools of few large files |

The last two are combined. An empty PG counts only where chance would leave one empty with a probability below 0.001.
Damaged PGs are known only after `resolve-inodes`, so that stage emits a record for each file with a hole, and
`check-objects` runs only if something suggests a loss. A file without holes pays one comparison.

0.1.0 also erred the other way: it called a new file lost that had only been extended. While a journal has the backtrace
write pending, or may have had, an absent object 0 is now uncertain.

## After the repair

Leaving object 0 absent would let a scrub find the file again. But the filesystem would not scrub clean, and the MDS
finds the target of a hard link through its backtrace. So the backtrace is written with a marker xattr, and each recovery
reports the file until object 0 has data again.

The first marker was a flag, and only `data-missing` set it. An uncertain file was then forgotten once its object 0 existed
or its PG had new objects. Setting the same flag would have turned "uncertain" into "lost" in the next recovery. The value
now holds the certainty and up to 256 object indexes, beyond which it covers every absent object. The scan still reports
only that the xattr exists, and `check-objects` reads the value.
