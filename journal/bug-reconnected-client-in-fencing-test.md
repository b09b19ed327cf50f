# A fencing test failed when its idle client reconnected to the monitor

**Found by** CI, once. `test_ambiguous_client_keeps_the_filesystem_offline_until_the_answer` saw `--ambiguous-clients blocklist`
blocklist a client that had connected after the failure.

**Cause.** A copy of the test that printed the monitor's sessions failed in 8 of 79 runs under load. Each time, that client had
reclaimed its global id. A reclaimed id does not show which monitor allocated it, so the job takes the session for ambiguous.
librados reopens a session if its keepalive check finds no recent reply, which can happen at the first check.

**Fix.** The test's idle client sets `mon_client_ping_timeout` to 0, and the assertions are unchanged. The copy then passed 240 of 240
runs. The product is unchanged: trusting a reclaimed id could spare a former client after the monitors have changed. The cost is
that the answer `blocklist` can fence a later client that `status` had not listed.

An earlier attempt made the test wait for the standbys. That closed another race, but not this one.
