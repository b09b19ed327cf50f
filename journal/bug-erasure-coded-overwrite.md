# In an erasure-coded pool, an overwrite after the recovery zeroed the end of the file

**Found by** a tester, a model, with a random workload on an erasure-coded pool. A recovered file of 1,300 bytes read correctly.
After a client had overwritten its first 90 bytes, the rest was zeros. An open file in an undamaged crash, a lost dirfrag and a
write through the mount all lead to it. Stock replay and replicated pools do not. Earlier tests only appended.

**Cause.** A size that is set comes with a `truncate_seq` that no object has, and `truncate_size` is that size. The OSD then
applies the next write together with a truncation. In an erasure-coded pool it treats the stripe that holds an unaligned
truncation as appended, and pads the write with zeros to the end of that stripe. An MDS sends each truncation to the last object
by itself, so stock Ceph does not combine the two.

**Fix.** The inode gets the highest sequence that it or an object has, and "never truncated" if there is none. The step of 2^20 dated
from when only some objects were read. It remains for a whiteout, for foreign data that must be hidden, and for a file without data.

**Rejected, by reading.** Rounding `truncate_size` up to a stripe makes the OSD extend the object, and the MDS's next file recovery
would add those zeros to the file. A `truncate_start` event would have to list every rebuilt file. librados can give an object a
sequence only by copying it.

**Cost.** Three unit tests required a sequence above the objects', and now require theirs. A fourth had relied on the step.

**What remained.** The overwrite [still zeroed the last stripe](bug-erasure-coded-last-object.md) if foreign data was hidden, or an object was a whiteout.
The first version also [lost writes to sparse files](bug-writes-after-rebuilt-size.md).

**Tests.** `test_erasure_coded_overwrite.py`, and `ForeignDataBeyondTheGrownSizeIsHiddenByANewSequence`.
