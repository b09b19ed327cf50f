# Commands stall for minutes, or fail, after an OSD has restarted

**Found by** the developer, a model, in the record of a promise check that exceeded its timeout on Ceph 16 and 18. While OSDs restarted, one
`status` took 303 s, although the mounts' median call took 9 ms. A `plan` that was resumed on a healthy cluster took 120 s to exit on
Ceph 16. On Ceph 18 it exited with 1: "PG 3.2 did not answer within 30 s".

**Cause.** A librados client has no standing subscription to OSD maps. If it connects to an OSD's former address, it retries
until an operation is 10 s old, and then requests one batch of maps every 5 s. A process has up to eight clients, which serve its
reads in turn, so a sequence of reads pays that delay eight times for each restart.

**Wrong guesses.** That recent fixes had added too many operations for the check's `--max-ops`; and that the OSD must change its port.
A new nonce at the same port is enough. An earlier run had passed because other faults fell on other commands.

**Fix.** `objecter_timeout` is 0.5 s, and `objecter_tick_interval` is 1 s.

**Cost.** Each watch is pinged every second instead of every 5 s, as is each OSD with an operation that is older than 0.5 s. That was not
measured with many hosts.

**Test.** `test_outdated_osd_map.py`. Without the fix, its `plan` logs timeouts, and the case takes about 105 s instead of 29 s.
