# A monitor stops answering when a registered rank with a standby-replay daemon stops (open)

**Found by** a tester, a model, who varied the settings during the registration of ranks.

**How it shows.** The operator sets `allow_standby_replay` on a recreated MDS map before `recover`, although the runbook says to set it later.
The last line of the monitor's log says that rank 1 has finished stopping. The job then waits for a quorum. Ceph 18 did not show it.

**Cause.** By reading, a stock defect: the monitor removes the rank's standby-replay daemon from the container that it is iterating over.
The job does not check the option before it stops a rank.

**Not fixed.** The job could refuse the registration while the option is set.

**Test.** `test_registration_with_standby_replay.py`, whose `standby-replay` case is expected to fail on Ceph 16.
