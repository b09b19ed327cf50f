# MDS maps under which a rank gets no daemon

A model reproduced two conditions from public reports. In both, `recover` published, and then waited for ever with "rank N has no daemon".

## After `ceph mds rmfailed`

The rank is in, but not up, failed or damaged, so no monitor assigns it. No command puts it back into `failed`.

| Option | Outcome |
|---|---|
| Run `ceph fs reset` in the job | Rejected: it discards the settings and mirror peers, makes the filesystem joinable, and the runbook's keys lack it |
| Advise `fs rm` and `fs new --recover` | Rejected: it also changes the id, drops the further data pools, and each rank must be registered again |
| Refuse, and advise `fs reset` with the daemons stopped | Chosen. The other ranks become `stopped`, and the job reads their journals |

The daemons must be stopped, because a standby would take rank 0 between `fs reset` and `fs fail`. The test runs the commands of the message, with a rename in each rank's journal, before the job, after its plan and after its repair.

## Standbys that lack a compat feature

The monitors skip a standby that lacks an incompat or ro_compat feature of the MDS map. The job counted it, so it neither asked for more daemons nor named the cause. For a stopped rank 0
it also blocklisted that standby. It now counts only the compatible ones, and the wait names the features. A refusal would be wrong: the operator can upgrade the daemons during the scan.

**Tests.** `test_unusable_mds_map.py`.
