# A journal that was cut off beyond write_pos counted as complete (G6)

**Found.** By the random feature workload, in a review by a model. The rules for complete journals then called live files
leaked, and absent objects lost.

**Cause.** Every byte after the last valid entry and beyond the header's lazily saved `write_pos` was taken for an entry
that the crash had torn.

**Fix.** Each write of the MDS ends with an entry or an object, and Ceph pads nothing. So a tail is torn only if its object
ends with the last entry, or if it has a valid sentinel and length and fills every object up to an absent one.

**Failed attempt.** The first test used object sizes only, and took trailing zeros for padding. An overwrite keeps an
object's size, so 14 of 18 overwritten tails still counted as complete.

**Limit.** A cut exactly between two entries beyond `write_pos`, or the deletion of the last objects there, leaves what an
earlier crash leaves.

**Cost.** A few more reads for a journal with such a tail.

**Tests.** `JournalTailTest`, and `test_journal_tail.py`.
