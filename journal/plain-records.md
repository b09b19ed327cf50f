# Short records for ordinary files

All figures are from the synthetic store. [synthetic-costs.md](synthetic-costs.md) says how CPU shares were measured.

## Problem

A file left the scanners as four records: its dentry, its backtrace, its first object and its ancestor chain. Most of
their fields had the same values for nearly every file. `resolve-inodes` decoded the first three into large
structures, allocated their names several times, applied every rule and found that the file was intact. That was 23%
of our CPU time, and the sort and the compressor paid for each record too.

## Options

| Option | Result |
|---|---|
| Send a name once, and a hash of it from the other source | A hash would decide an outcome. |
| Attach the chain to the file's record | Saves one key per file, but the ancestors' claims must exist before `resolve-inodes` reads that record. It would be read twice. Not built. |
| A shortcut on the general records | Keeps their decoding, their allocations and the fourth record. Not built. |
| **Two short record types, and a shortcut on those** | Chosen. |

A `PlainDentry` and a `PlainFirstObject` expand to exactly the general records, and the rules see only those. The
shortcut accepts a file whose two records agree and whose last object lies within its size. Everything else is
expanded.

The shortcut repeats a part of the rules, so a change to them could make it wrong. `plain_file_test.cc` varies every
field of 100,000 files, and requires the rules to find each accepted file intact.

**A trap.** Between two dentries of equal version, the first in sort order supplies the attributes. A plain record
sorts after every general one, so the choice would have depended on the encoding. The collector now orders dentries
and backtraces by their general form.

| 6 million objects | Scanner records | `resolve-inodes`, µs per object |
|---|---|---|
| Before | 21.0 million | 2.0 |
| After | 14.5 million | 1.1 |

The chain table ([ancestor-chains.md](ancestor-chains.md)) accounts for about a quarter of the records saved.

## Field order

The first version gave 81.1 bytes per inode at 200 million objects: 23 for the metadata pool, 33 for data objects and
25 for chains. Blocks of that run were re-encoded offline, 20,000 records of each kind. Compressed bytes per record:

| Layout | Dentries | Data objects | Chains | Kept |
|---|---|---|---|---|
| First version | 20.3 | 28.4 | 25.7 | |
| Blocks of 32 KiB instead of 16 | 19.9 | 28.7 | 25.9 | No |
| Keys and lengths in a column before the payloads | 20.4 | 28.0 | 25.1 | No: 1.5% |
| The name last, without a length; a parent offset that siblings share | 18.9 | 27.6 | | Yes |
| Also times of fixed width, and the constant fields directly before the name | 18.3 | 26.4 | | Yes |

The run then took 76.1 bytes. The expectation was that columns would matter most. What mattered was the number of
matches per record: constant fields, the parent and the name's prefix now form one.

## Limit

A file with hard links, a custom layout, a snap realm or a second data pool takes the general records and the general
cost. So does every directory.
