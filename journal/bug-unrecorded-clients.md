# Clients without a session record were left free, or blocklisted on a guess (I7, I8, L1)

**Found by** models: I7 by reading, I8 in field trials, L1 as the checker of clients' records.

**Symptom.** With session records lost, `recover --yes` reopened although an ambiguous session, or a suspended client in no list, could
write its cache over newer data. Conversely, an RBD client whose key had `fsname=` and a CSI provisioner were blocklisted.

**Cause.** Nothing waited for the operator's decision, and two things counted as proof of a mount that were none.

**Fix.** A key is evidence only if all of its capabilities are readable, and they serve nothing but a mount. The job
writes the repair and stops before reopening, with exit code 5, while a session is ambiguous, or if a client may be unlisted: a session map is lost
or reset, a record names a client without its address, or the key may not list sessions. The answer is an object of the job, so it survives a takeover.
A job inherits the loss from a predecessor that has reset the records without reopening.

The monitors show no session's start time. Its `osd_epoch` is only the last map sent, and global ids of different monitors are
unrelated. So an id is compared with a later id of the same monitor: that of a restarted MDS daemon, or of the job's first query.

**Wrong guess.** That a session map of version 0 beside a reset event shows `reset session`. A repair leaves version 0 too, and the
event stays live after an MDS has run. The reset must be the journal's last event.

That complete records show a session to have had no mount. The first fix therefore used keys only after a visible loss. A tester cut a
journal at its lazily saved `write_pos`, where it looks complete, and the spared client overwrote newer data. A key for mounting now always
counts, and an unrecorded session whose unreadable key names the filesystem is itself taken as a sign of lost records.

That any other session with a holder's name is its successor. A hung predecessor keeps its session, and its old id hid every later
client. The daemon must be a standby in the current map.

**A session that only a lost journal recorded.** If its client is suspended or cut off, no surviving record has its address, and the
blocklist takes nothing else: a data object's last request has only the global id. The first fix left this open, because the one remaining
measure makes `recover --yes` stop on the very incident it is for. Lost data outweighs that. The job now also stops if the live part of
a journal is damaged or holds a reset. A tail that a crash tore [counts too](bug-lost-last-journal-object.md).

**No fix is possible** if the loss leaves no trace. In one history a client mounts, is suspended, and the journal's objects return to their
earlier contents. In the other no client mounts. The pools and the monitors' sessions are equal, and only the first needs a fence.
Stopping in both would ask the question after every undamaged crash. See [the traces that remain](bug-suspended-client.md).

**Cost.** After the loss of a session map or journal, `--yes` alone no longer reopens. With the runbook's keys, which cannot read other
keys, more sessions are ambiguous. The harness notes each write of a test to a journal or session map, and fails a stop that blames a
journal without one.

**Tests.** `test_suspended_client.py`, `test_fencing.py`, `test_client_in_lost_tail.py`, `test_earlier_mds_instance.py`, `fence_test.cc`, `capabilities_test.cc`.
