# `blocklist` hit sessions that had begun after the failure and were never listed

**Found by** a tester, a model, with `test_record_later_session_blocklisted.py`. An RBD host's client reconnected after a monitor's restart, and was blocklisted for 30 days.

**Cause.** A reconnected session no longer shows which monitor gave it its id, so it became ambiguous. The answer covered whatever was ambiguous by then.

**Fix.** The job remembers the sessions that it has seen to be later. And [an answer covers only the listed sessions](bug-client-reconnected-before-answer.md), so any other stops the job with exit code 5.

**Cost.** The job stores an address for each later session.

**Test.** `test_later_session.py`.
