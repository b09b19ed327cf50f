# A partly cut-off coordinator stops the job (ENG-4)

**Found by** a tester, a model. It dropped the command's packets to one OSD, or to the monitors. Three healthy agents idled for
the 100 s that the test waits.

**Cause.** The lease needs only the OSD of the object `job`. Its renewal continued while the driver retried a timeout forever.

**Fix.** After a timeout, the coordinator resigns if the job has another process. It then waits four lease timeouts before it
takes the lease again, because a command polls more often than an agent and would otherwise win. A coordinator whose first poll
of the inboxes times out waited forever for workers; that is now a timeout of the driver too.

The first version passed by luck, and failed in CI on both releases. If the unreachable OSD holds an inbox, a stage waits for
reports forever, and the driver sees no timeout. A poll of the inboxes that times out now ends the term too.

**Cost.** If the timeout has a cause that every host shares, such as an inactive PG, the lease changes hands after each
timeout, which adds 5 s to each try. A command with no agent keeps its lease.

**Tests.** `PartlyCutOffCoordinatorTest`, with and without agents, and `test_partial_partition.py`.
