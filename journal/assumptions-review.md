# Review of the assumptions about Ceph and FUSE

A review by a model that did not write the code. It read all of `src/store`, `src/publish` and `src/mount`, and the
fence, reopening and system scans. The object class binds one exact OSD build and is covered in
[osd-scan.md](osd-scan.md); the codec is compared with real objects in [codec.md](codec.md).

The tagged source of 16.2.15 was not available. Files below are from the Ceph repository at mixed ages:
`PrimaryLogPG.cc` at commit 0005a826, whose code resembles 16, and the others later. So wherever a result
depends on it, the assumption was also run on 16.2.15. "Run only" means that no source was opened for it.

## Wrong, and fixed

| Assumption | Source | What happens | Fix and test |
|---|---|---|---|
| `last_failure_osd_epoch` changes whenever an MDS has run | `FSMap::erase`; run | Removing a standby-replay daemon sets it to 0, and `fs fail` removes the highest id last. It stayed 0 over four MDS runs, so an outdated plan did not count as stale. | If it is 0, walk back through `fs dump <epoch>` to the last lost rank holder. `test_standby_replay_hides_no_mds` |
| No rank is up, so no MDS caches metadata | Run only | After `joinable false` and `mds fail`, the standby-replay daemon stays. | It counts as holding the rank. Same test |
| A stopped rank has nothing in its journal | Run only | `fs reset` marks ranks as stopped without replay. A rename on rank 1 was lost, and a new file went to lost+found. | A stopped rank joins the job unless its journal is empty. `test_stopped_rank_loses_no_update` |
| Data beyond a file's size, with no truncation pending, means that the size is stale | `WRITE`; run | On a healthy filesystem, a buffered write can create an object after the truncation that should remove it. The object has `truncate_seq` 0, so the OSD hides it from clients. The plan grew 1,000-byte files to 5 MiB in 5 of 8 runs. The mount would have shown those bytes. | Both apply the OSD's rule, and the mount discards the bytes before it extends the file. `WriteThatATruncationHides...`, `HidesAndDiscards...` |
| Joinable is enough to reopen | Run only | After `fs set down true` the ranks stop again, and `recover` waited forever. | Revert the flag. `test_reopening_reverts_the_down_flag` |
| A listing has all of a pool's objects | `do_pg_op`; run | With a writeback cache tier, the data pool listed none of its files. | Refuse, with the commands to flush the tier. `test_pool_with_a_cache_tier_...` |
| A write that timed out applies before later ones, or never | Run only | Order holds per connection, and a process has up to 8. With delayed messages, 5 of 8 acknowledged writes were overwritten by older ones. | An object's writes always use one librados instance. `AWriteThatTimedOutNeverOverwritesALaterOne` |
| The monitors accept 2 state PGs per OSD | `check_pg_num`, as quoted by TripleO; run | They refuse above `mon_max_pg_per_osd`. The pool also takes the metadata pool's rule, which may select a few SSDs. | Cap by the rule's OSDs, and halve on ERANGE. Two tests |
| Ceph's JSON is valid | Test data of third-party clients | From 18, a pool's read balance score can be a bare `inf` or `-nan`. Not reproduced here. | Replace with null. `CephJsonTest` |
| A session's address names one client | `OSDMap::is_blocklisted` | Port 0 with nonce 0, as zeroed bytes give, blocklists the whole host for 30 days. | Skip that address. `SessionTest` |
| `osdmaptool` reads the OSD map | An earlier run on 20.2.4 | Without it, no task had a host and no inactive PG was named. | Fall back to `pg map`. Tested on 16 without the tool, not on 20 |
| The kernel handles file capabilities alone | `fuse_common.h`; run | It asks the filesystem to remove `security.capability`, and the mount did not implement that. | Remove it. `test_permissions_and_acls_...` |
| A client may store any name; `max_file_size` is 1 TiB | `cephfs/types.h`; the 19.2.3 release notes | Names in a directory with a charmap must be normalized. The limit is a setting. | EROFS there; read the setting. Two tests |

## The leads

| Lead | Result |
|---|---|
| SIGSEGV in librados at exit | Reproduced. `C_aio_linger_Complete::finish` in `IoCtxImpl.cc` uses the I/O context without holding a reference. With the destructor's drain and early shutdown removed, `ClientShutsDownWhileNotificationsComplete` crashed in the `io_context_pool` thread in 2 of 3 runs. With them it passed 30 of 30. |
| The sharded commit table | Correct on real Ceph with 10,200 directories at one depth, published in two subtrees under a mount: `test_commit_table.py`. Generated trees of up to 34,000 directories never had two shards. |
| An MDS is noticed up to 1 s late | Left as it is. With default timers, a one-rank MDS became active 3.0 s after it took the rank, and first changed a metadata object after 7.0 s (5 runs). Only a paused publisher can be later than that, and no polling interval covers it. |
| Ceph 17 and 19 | Neither Debian nor conda-forge has them, so they were not run. `inode_t` 17, 19 and 21 were read in untagged trees and match the codec. |

## Confirmed

| Assumption | Source | Run |
|---|---|---|
| An omap page may be short, and is empty only at the end; reads by key are not paged | `OMAPGETVALS`, `OMAPGETVALSBYKEYS` | 7 entries or 2,000 bytes per page |
| A listing page may be short or empty; it includes objects that the primary lacks; its cursor is independent of `pg_num` | `do_pg_op` | `osd_max_pgls` 5; 2 to 5 to 4 PGs during one listing |
| Guards fail with ERANGE, EOVERFLOW, ECANCELED, EEXIST or ENOENT; version 0 is invalid; an absent omap key equals "" | `ASSERT_VER`, `OMAP_CMP`, `CREATE` | Conformance tests |
| Versions rise across deletion; a watch does not change them | `finish_ctx` | Conformance tests |
| An mtime of 0 keeps the object's mtime | `finish_ctx`; release notes: it needs librados 16.2.14 or 17.2.7 | Conformance tests |
| A resent write returns its first result | `do_op`, from the PG log | One socket failure per 500 messages |
| A blocklisted client gets ESHUTDOWN, but can list. The check precedes that for resends, so the write may have applied | `do_op` | `rados-tests` |
| A write beyond the end of an object with a higher `truncate_seq` is dropped; a truncation extends it | `WRITE`, `TRUNCATE` | `test_mount.py` |
| Writes stay under `osd_max_write_size` (90 MiB): runs 8 MiB, records 80, dirfrag parts 16, the mount's data 33 per object | `do_op` | A small tree at 16 MiB |
| Object names, namespaces and xattr names are far below their limits; xattr values have none by default | `do_op`, `SETXATTR` | |
| An erasure-coded pool has no omap writes, and supports truncation with overwrites on | `OMAPSETVALS`, `TRUNCATE` | Recovery and mount on k=2, m=1 |
| A notification's timeout is in whole seconds; `notify_ack` does not block; `unwatch` frees the watch even on error | `IoCtxImpl.cc` | `rados-tests` |
| Replaying a journal reset wipes the sessions and opens the unsplit root | `EResetJournal::replay` | Every end-to-end test, with a scrub |
| Nothing depends on the lab's short timers | | Default timers, cephx, secure mode, compression, 3 replicas |
| FUSE: the lookup count rises with each entry or create reply; `forget` follows `release`; `flush` may not come | `fuse_lowlevel.h` 3.14 | `test_mount.py` |
| FUSE: a readdir offset comes from the same handle, and must survive changes | `fuse_lowlevel.h` | A handle held across a publication |
| FUSE: the kernel enforces modes and ACLs and clears set-id bits, the filesystem inherits ACLs, and a repeated lookup drops cached ACLs | `fuse_common.h`; `fuse_dentry_revalidate` as quoted in patches | Access as other users |

## True only in part, and left

- `FULL_TRY` fails only writes that add bytes or objects (`prepare_transaction`), and it bypasses the OSD's failsafe ratio
  (`do_op`). So omap writes continue on a full pool. By default the state pool shares the metadata pool's OSDs, and
  its failing writes pause the job. A `--state-pool` on other OSDs has no such protection.
- An `osd_max_write_size` below the sizes above can fail a job or a flush with an error. Nothing adapts to it.
- If the monitors trim the MDS maps back to the last failure while `last_failure_osd_epoch` is 0, the job counts as
  stale although no MDS ran.
- A rank that `fs reset` stopped long ago, with updates still in its journal, now contributes them as evidence.
- This review ran nothing on msgr1, IPv6, stretch mode, kernel clients or any release but 16.2.15.

## Wrong guesses

The grown files first showed as a mount test that got EROFS in a healthy directory, and looked like a regression in
the planner. An older binary did the same: the race had only become likelier on a loaded host.

The first attempt to show the standby-replay defect failed: the field rose each time, because the standby happened
to have the lower id. Only restarting it gave it the higher one. The first cache tier test hung in Ceph itself, since
one OSD forwarded requests to itself and filled `osd_client_message_cap`.
