# Before a plan, the mount missed another tool's repairs

**Found.** By a tester, a model. After `recover_dentries`, a file that had been read before stayed short.

**Cause.** Cached dentries from before a plan never expired.

**Fix.** They expire after a second, or after 20 times the duration of their read.

**Other attempts.** With a fixed second, simulated mounts on a network with 300 ms of latency cached nothing, and some
took over two hours. The poll of the job had the same defect: it counted from its start, so a slow one was repeated by
every call.
A fixed second from its end still failed one seed, so its result now lasts four times its duration, up to 30 s.

**Cost.** A traversal before the plan rereads what is older than that.

**Tests.** `test_mount_without_plan.py`.
