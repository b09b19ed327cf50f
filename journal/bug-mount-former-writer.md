# A former client overwrote a synced write of the mount

**Found by** a tester, a model, with `test_client_former_writer.py`. It was a known issue. The client was listed as ambiguous, or had been taken off the blocklist after the mount's first write.

**Cause.** Only the reopening needed the operator's answer, and the mount restored the blocklist once.

**Fix.** A mount requests the write lease only with an answer: its own `--ambiguous-clients`, or the job's. It queries the monitors' sessions, blocklists those that the answer
or their key condemns, and records them in the job. It restores missing blocklist entries every second. Its own answer is not stored, so the reopening still asks.

**What remains.** A client that an operator takes off the blocklist can write for up to a second. After a wrong `ignore`, the successor [reports the file](bug-overwritten-mount-write.md).

**A mistake on the way.** A session that has yet to authenticate has global id 0 and no label, so two mounts refused to start in one run of the tests, taking a
connection that was just being opened for a new client. Such sessions are now omitted everywhere.

**A regression of the first fix,** which a second tester showed with `test_mount_key_and_unrelated_clients.py`. The mount's key may not read other keys, so it took an RGW client that the job had found unrelated for an
ambiguous one, and refused to start or blocklisted it. The job now stores the unrelated sessions, and `blocklist` covers only the listed ones.

**Cost.** `mount --read-write` needs another option, and its key the command `sessions`. A writing mount reads the blocklist every second.

**Test.** `test_mount_former_clients.py`.
