# A late reply of ceph-mgr crashed the process

**Found** by a reviewer and then a tester, both models: `test_operator_late_manager_reply.py`. A manager that died or stalled, and answered
after more than 30 s, made `recover` die of SIGSEGV in `MgrClient::handle_command_reply`, in 7 of 7 runs.

**Cause.** When `rados_mon_op_timeout` ends `mgr_command`, librados keeps its pointers to the caller's buffers and to a condition on its own
stack, and sends the command to the next manager. The reply then writes into a dead frame.

**Fix.** `RadosClient::run_manager_command` uses a second client without that timeout, in a thread that owns the buffers. The caller waits with its own
deadline. A repetition first waits for the overdue command, so that polling adds no threads. Owning only the two buffers would not do: the condition is librados's.

The same review found two neighbours, by reading. Neither was reproduced, so neither has a test.

- A process that leaves a client running now exits without static destructors, which could run under that client's threads.
- `release_backoff` no longer returns `ms_inject_socket_failures` to 0. The messenger tests the option and then divides by it.

**Cost.** One more connection to the monitors in a process that asks the manager.

**Test.** `test_late_manager_reply.py`.

Two such crashes had passed CI unnoticed. Now a test fails if a process of nsrebuild dies of SIGSEGV, SIGABRT or the like, or if the log of
an agent, monitor, manager or OSD shows a crash that the test has not announced with `expect_abort`. For that, nsrebuild logs a fatal signal.
MDS daemons are left to `list_mds_problems`, because many tests crash them with damaged metadata on purpose. Test: `test_crash_detection.py`.
