# A job became stale when the monitors trimmed their MDS maps (L31)

**Found by** a model, in field trials.

**Symptom.** With standby-replay, `last_failure_osd_epoch` is 0 after `fs fail`. 800 epochs later, `undo` said that an MDS had run.

**Cause.** The failure is then identified by its MDS map epoch, and after trimming the search ends at the oldest map instead.

**Fix.** The job stores the epoch of the MDS map that it saw. If the history starts at most one epoch after it, no MDS can have taken and
lost a rank unseen. After the job's first write, the interlock proves the same for any history.

**Limit.** Two or more changes of this filesystem's map, all trimmed, still make a plan stale that has written nothing.

**Cost.** One more field in the job's parameters.

**Test.** `test_undo_after_monitors_trimmed_mds_maps`.
