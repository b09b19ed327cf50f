# Ancestor claims: one chain per backtrace

All figures are from the synthetic store. CPU figures are single runs on a shared virtual machine, whose speed
varied by up to 1.8 times between runs of one binary; record and byte counts do not depend on that.

## Problem

Every entry of a backtrace above entry 0 is a claim about a directory. The first scanner merged them in a cache and
wrote the survivors as separate records. It was expected to leave about one record per directory. It left several
per *file*:

| Data objects | PGs per pool | Records per inode | Of those, ancestor claims | Bytes per inode |
|---|---|---|---|---|
| 10 million | 64 | 5.5 | about 2.4 | 97 |
| 50 million | 256 | 7.1 | about 4.0 | 129 |

A PG is a random sample of the files. In a sample of 1/256, two files rarely share any of their nearest three or
four ancestors, so no cache can merge those. The count grows with the logarithm of the number of PGs, and the cache,
which inserted every such claim, was 19% of our CPU time.

## Options

| Option | Result |
|---|---|
| A larger cache, or one per host | Gains one level of the tree per factor of 8 or so. Not built. |
| Send a hash of the ancestors, and reread on a mismatch | A hash would decide an outcome, and the versions, which differ from file to file, still have to travel. |
| Send no names, and reread the winning claim's | Halves the bytes, but the audit log loses the losing claims, and ties by name become inexact. |
| Give the scanners a table of the directories | A billion rows, read at random. |
| **One record per backtrace, merged after the shuffle** | Chosen. |

The record is keyed by the file's parent and holds the links above it, with inode numbers as differences. The
writer walks a backtrace from the root down, skips the links that it has already written, and stops looking at the
first one that it has not seen. So its table gains at most one entry per backtrace and holds the frequent
ancestors. A new stage, `scan_ancestors`, reads the chains in key order, where a 512 KiB cache merges nearly all of
them, and writes the same `AncestorClaim` records as before. The planner did not change.

| 10 million objects, 128 PGs | Scanner records | Ancestor claims in the evidence | Bytes per inode | CPU per object |
|---|---|---|---|---|
| Before | 48.4 million | about 21 million | 99 | 5.35 µs |
| After | 35.6 million | 0.58 million | 89 | 4.16 µs |

The CPU figure includes the faster serializer, which was changed in the same step. At 200 million objects the
scanners write 4.2 records per inode, the same as at 10 million.

## The table of written claims

It began as a hash map of 8 MiB per task that was emptied when full, with a comment that a larger one would cost more
in cache misses than it saved. That was true of the map: hashing the names and probing it, one dependent miss after
another, was a tenth of our CPU time. The comment drew the wrong conclusion.

It is now a two-way set-associative array of 64-byte entries. A set's index needs no more of the name than its length
and last byte, so all the sets of a chain are prefetched together. A claim is protected once it is seen again. A
direct-mapped array was rejected on paper: two frequent ancestors in one slot would make every chain below them long.
The array grows by factors of 8 to 18 MiB, asks for huge pages, and lasts for an attempt instead of one PG. That is
safe because an attempt's commits are accepted in order, and a recomputed range writes claims at least as strong.

At 6 million objects the chain writer fell from 0.9 to 0.4 µs per object, and wrote 1.7 million fewer chains. At 200
million, a chain has 3.4 links and 25 compressed bytes.

## Cost

One more stage, and at billions of objects one more merge pass. The bytes still grow with the size, because a chain has
more unseen links: the names of directories that a scanner meets once have to be sent.
