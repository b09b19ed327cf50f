# An MDS could start on a half-written tree (L3, L23, I5, OPS-13)

**Found by** models: L3 and L23 as the checker of clients' records, I5 in field trials, OPS-13 as tester of upgrades.

**Symptom.** An MDS started in mid-publication, and a paused publisher then overwrote a synced symlink and `chmod 600`. A paused
coordinator's `joinable true` started an MDS under a later job, which lost its `undo`. After a killed `--restart` or `undo`, an MDS
replayed its journal over a mount's `chmod`.

**Cause.** Only `joinable` kept MDS daemons out, and monitor commands have no guard. The interlock existed only after a mount's write,
and a later job removed it with the tables, before it had reset the journals.

**Fix.** Every job holds the interlock from its first write until it activates the ranks or has restored everything. The session maps
left the generic write stages, so no order of stages can drop the key. It is in each rank's map, since a rank above 0 would otherwise
replay and write while it waits for rank 0. An MDS that the keys stopped does not make the job stale, so the scan and `undo` survive.
The keys alone do not prove that, because an MDS may have loaded the map just before: the job reads the MDS map after storing them, and
only then sets `holds_interlock`. `undo` and replacement set the interlock for an earlier release's mount writes.

**Rejected.** Blocklisting the paused coordinator: monitors accept commands from a blocklisted client. A first fix of I5 only moved the
key's removal behind the journals, which left L3 and L23.

**Cost.** Three writes per rank. After `--keep-offline`, only `publish` reopens the filesystem. A stopped MDS marks its rank damaged.

**Tests.** `ReplacementTest.InterlockIsSetWheneverTheFilesystemIsPartlyWritten`, the three interlock tests of `precondition_test.cc`,
`test_interrupted_publication.py`, `test_no_mds_starts_after_writes_through_a_mount_of_the_previous_release`.
