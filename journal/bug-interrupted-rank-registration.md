# An interrupted or refused rank registration let clients overwrite old files (I1, I11)

**Found by** a model, in field trials of 0.2.0 (I11 on Ceph 20).

**Symptom.** With a recreated MDS map, a coordinator died between raising and lowering `max_mds`; a client created a file on the new
rank, which reused an inode number. `undo` also offered to start an MDS on such a map. On Ceph 20, `max_mds` was refused during a
health warning, the error blamed a capability, and the filesystem stayed open.

**Cause.** The protection depended on a live process, and every EPERM from a monitor was read as a missing capability.

**Fix.** The plan gives rank 0's purge queue an undecodable header, so the MDS starts read-only and exports no subtree. After the
registration the job writes the real header and fails that daemon by its global id. `undo` says "Start no MDS" while a rank is
missing. `max_mds` is always confirmed, and probed with an invalid value before any MDS starts. If it is refused later, the job
fails the filesystem. `refuse_client_session` would be simpler, but Ceph 16 lacks it.

**Wrong guess.** "An undecodable header always makes the rank read-only." It does only if the MDS reads the header before it has
loaded its tables; otherwise it marks the rank damaged. That showed once in about 200 runs. The job releases the rank again, up to 20 times.

**Cost.** One restart of rank 0, and the grants `mds fail` and `fs fail`.

**Tests.** `test_interrupted_rank_registration_lets_no_client_overwrite_a_file`, `test_max_mds_is_probed_…`,
`read_only_start_test.cc`, `refused_registration_test.cc`, `monitor_error_test.cc`.
