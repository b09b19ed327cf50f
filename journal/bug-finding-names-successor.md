# A loss in a snapshot named the intact file that has its name now (OPS-14a)

**Found by** a tester, a model. The runbook says to restore a file with `data-uncertain`, which overwrote the newer file.

**Cause.** A finding about lost clones had the head path of the snapshot dentry.

**Fix.** Its path is `DIRECTORY/.snap/*/NAME`. Several snapshots can share the loss, and the detail has their ids.

**Cost.** `audit --path` finds it by the directory, and no longer by the file's former head path.

**Tests.** `test_data_uncertain_does_not_name_the_intact_successor_of_a_deleted_file`.
