# A corrupt control record or job counter

**Found by** a tester, a model, who corrupted each kind of state object of a partly published job. With one flipped bit in the
phase, `recover` skipped the rest of the publication, reopened the filesystem and exited with 0. With an undecodable control record
or counter, every command exited with 1, and named neither the object nor a remedy.

**Cause.** Both values are stored without an envelope, and `restore_lost_job_objects` handles only absent objects.

**Fix.** The control record has a checksum in an appended field. `plan` and `recover` treat a corrupt record or an undecodable counter
as a lost object, and keep the mount's keys in the control object. Other commands name the record and the remedy. The checksum covers
the fields that a later release appends, so such a record is not taken for a corrupt one.

**Rejected.** A checksum in a second omap key. A running mount of an earlier release would update the record without it.

**Cost.** An earlier build cannot read the record of a new job. The record of an earlier build gets no checksum until one of its absent
fields is set.

**Limit.** A counter that is flipped to another valid number is not detected.

**Tests.** `test_corrupt_control_record.py`.
