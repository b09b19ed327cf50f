# In an erasure-coded pool, an overwrite after the recovery zeroes the end of the file (open)

**Found by** a tester, a model, with a random workload on an erasure-coded pool. A recovered file of 1,300 bytes read correctly.
After a client had overwritten its first 90 bytes, the rest was zeros. An open file in an undamaged crash, a lost dirfrag and a
write through the mount all lead to it. Stock replay and replicated pools do not. Earlier tests only appended.

**Cause.** A size that is set comes with a `truncate_seq` that no object has, and `truncate_size` is that size. The OSD then
applies the next write together with a truncation. In an erasure-coded pool it treats the stripe that holds an unaligned
truncation as appended, and pads the write with zeros to the end of that stripe. An MDS sends each truncation to the last object
by itself, so stock Ceph does not combine the two.

**Not fixed, and not yet tried.**

**Test.** `test_erasure_coded_overwrite.py`, expected to fail.
