# A reverted unfound object blocked the job

An OSD answers a request for an unfound object with a backoff, and librados then sends no request for that object on that
connection until the OSD releases it. After `mark_unfound_lost revert` the job kept timing out until it was restarted. The
first test passed by accident: with 8 librados clients, the retry used one that had never asked. It now runs with one.

| Option | Outcome |
|---|---|
| Ask the operator to set `osd_backoff_on_unfound false` | Rejected: it is too late once the job waits. |
| Retry reads through a new librados client | Rejected: a later write of the object would block on the old one. |
| Replace the client | Rejected: its address changes, and writers and mounts are fenced by address. |
| Reset the client's connections | Chosen. It keeps the address and the order of writes. |

librados has no call for that, so the client sets its own `ms_inject_socket_failures` to 1 for at most 50 ms while it sends
a probe to the PG. It does so only after a timeout, and only if another object of the same PG answers within a second.
