# `blocklist` hit sessions that had begun after the failure and were never listed

**Found by** a tester, a model, with `test_record_later_session_blocklisted.py`. An RBD host's client reconnected after a monitor's restart, and was blocklisted for 30 days.

**Cause.** A reconnected session no longer shows which monitor gave it its id, so it became ambiguous. The answer covered whatever was ambiguous by then.

**Fix.** The remainder of the id names that monitor, unless the monitor map's members have ever changed or the MDS map was recreated. For those cases, the job remembers the sessions that it has seen to be later. And [an answer covers only the listed sessions](bug-client-reconnected-before-answer.md), so any other stops the job with exit code 5.

**Cost.** The job stores an address for each later session.

**The first fix of [the reconnected client](bug-client-reconnected-before-answer.md) had made this worse,** as a second tester showed with `test_later_confined_client.py`: even `ignore` blocklisted
a new mount that had reconnected.

**Tests.** `test_later_session.py` and `test_later_confined_client.py`.
