# A command kept waiting after a lost PG had been recreated

**Found by** a model, in the field case that loses metadata PGs. In 3 of 8 runs, `recover` still waited 180 s after `ceph osd force-create-pg`.

**Cause.** A recreated PG discards a request whose OSD map is older than the PG, and librados does not send it again, because the
PG's OSDs have not changed. Each retry before the job's start used another idle librados client with the old map, and cost 30 s.

Wrong guess: a backoff for the whole PG that the OSD had not released. The clients' logs showed none.

**Fix.** That retry first gives all clients the latest OSD map, as the wait for the ranks already did. The field case then passed 8 of 8 runs.

**Cost.** One monitor query per client and retry.

**Test.** `test_recreated_pg.py`. Its first form passed without the fix: the PG was created in the clients' own epoch.
