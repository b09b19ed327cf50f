# A monitor stops answering when a registered rank with a standby-replay daemon stops

**Found by** a tester, a model, who varied the settings during the registration of ranks.

**How it shows.** The operator sets `allow_standby_replay` on a recreated MDS map before `recover`, although the runbook says to set it later.
The last line of the monitor's log says that rank 1 has finished stopping. The job then waits for a quorum. Ceph 18 did not show it.

**Cause.** By reading, a stock defect: the monitor removes the rank's standby-replay daemon from the container that it is iterating over.
The job does not check the option before it stops a rank.

**Fix.** While the option is set and a rank is missing, the job refuses to start an MDS, and names the command that clears it.

**Cost.** It also refuses on releases without that defect. It does not notice an option that is set during the registration.

**Test.** `test_registration_with_standby_replay.py`, whose `standby-replay` case failed before on Ceph 16. It now requires the refusal, and runs the advised command.
