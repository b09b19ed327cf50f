# Two reads had no deadline

**Found** by a tester, a model.

**A stopped OSD's disk did not answer** (`test_device_unresponsive_disk.py`), so `preflight` never ended and the agent never became ready. Their survey read each device in the command's own process. It now uses one
sandboxed reader process for each OSD, with the scan's stall detection of 10 s. A thread would not do: one that waits for a device keeps its process from exiting. Test: `test_unresponsive_disk.py`.

**The primary did not answer a read that a replica had refused** (`test_device_refused_replica_read.py`), so SIGINT did not end the command. librados repeats such a read under a new id, which neither its
timeout nor `aio_cancel` finds. The reader of replicas now has its own deadline, and keeps the buffers of unanswered reads until they complete or the process exits. Test: `test_refused_replica_read.py`.

**Cost.** One short process for each local OSD at the start of `preflight` and of an agent.
