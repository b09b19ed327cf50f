# A flipped bit in the snap table's last id duplicates a snapshot that only the journal has (open)

**Found by** a tester, a model.

**Cause.** By reading, the replay of the table's events derives the snapshot's id from the damaged value.

**Not fixed, and not yet tried.**

**Test.** `test_damaged_system_values.py`, expected to fail.
