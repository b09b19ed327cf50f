# A host name that is not UTF-8 stopped the recovery (INPUT-10)

**Found by** a tester, a model. One unrelated client with a Latin-1 host name failed the fence with a JSON parse error.

**Cause.** Ceph copies the bytes into its JSON.

**Fix.** `parse_ceph_json` replaces invalid bytes first, for every command.

**Tests.** `CephJsonTest.ReplacesBytesThatAreNotUtf8`, `test_client_host_name.py`.
