# A client's append made a file unreadable that the mount had extended

**Found by** a tester, a model, with a series of incidents in which clients and the mount took turns. Two runs hung in a read,
with no fault injected. The OSD had logged `full-object read crc ... != expected`, and waited for the object as missing.

**Steps.** Write 1,000 bytes through the mount, extend the file to 2,000 bytes, reopen, append with a client, and read the file.
A second replica does not help. A striped file needs only a seek and a write. The same steps of a stock client are harmless.

**Cause,** inferred from those cases. The mount leaves a `truncate_seq` that no object has, with `truncate_size` at the size. The
client's first write makes the OSD resize the object, which keeps the CRC of its former contents. That write is then an
append, so the OSD continues that CRC. An MDS sends each truncation to the last object by itself.

**Fix.** Before the mount stores a `truncate_size`, it truncates each object of the last object set to that object's own size, unless the
object already has its share of the file's size. That changes no byte, and clears the CRC. A shortening already truncates them all.

**The same in the planner.** A striped file with a hole and a whiteout gets a `truncate_seq` that its objects lack, and became unreadable in the
same way. The [scheduled truncation](bug-erasure-coded-last-object.md) now applies in any pool if such an object differs from its share.

**Rejected.** Extending the objects to their share would let a later job take the zeros for data if the mount is killed before it stores the size.

**Cost.** One more read for each object of the last set in every flush of a file that has a `truncate_size`.

**Test.** `test_append_after_truncate_size.py`.
