# Ceph 19 to 21, without running them

**Problem.** Sites run these releases, and no test machine has them. A review of release announcements found four mismatches
and four unverified assumptions. The tagged sources were not available. The evidence is single files of mixed ages, pull request threads, and
third-party notes on the development branch, which are called "notes" below.

## The key type `aes256k`

librados 16 answered such a key with EIO, and the message advised checking `--id`. A key's first two bytes are its type, and
`aes256k` is 2 (the subjects of the kernel's patches, and two third-party clients).

After a failed connection, the key is now looked up as librados does it. The message names the type if the library's version lacks it.
Checking before the connection was rejected: a vendor's backport would then be refused although it works.

## Which releases are known

Above one patch release, 20.2.4, two damaged version bytes [stopped every plan](bug-damaged-version-bytes.md). That was every updated site.

| Option | Verdict |
|---|---|
| Raise the limit to 20.2.5 and 21.2.0 | Outdated by the next patch release. |
| An option that overrides the stop | The operator knows no more than the program, and a wrong answer overwrites intact records. |
| **Know whole stable series, up to 21.2** | Chosen. |

Only a higher *compat* version or a new event type matters, since appended fields decode anyway. The changes that were seen keep the compat version:
`inode_t` 20, `ESession` 7 and `sr_t` 8. **Cost:** if a later patch release does raise one, its records count as damage.
They then get findings, and keep their prior bytes as undo images. Development builds from 20.3 on stay unknown.

## Referent inodes

Only development builds had `inode_t` 21, and 21.1.0 is back at 20. The codec claimed 21, so it would have accepted a future, different
version 21 that requires its own decoder. It now claims 20. A version 21 with the old compat version still decodes.

The dentry marker `r` stays opaque. Treating it as damage on known releases was rejected: the object class cannot ask for the release, so the
result would depend on the scan path.

## Optional metadata

`src/include/cephfs/types.h` (ceph/ceph 00d1d6f5): an envelope holds a list, each item is a 64-bit kind and an envelope, and the character map is kind 1.
The notes give kind 2 for a quarantine. The codec took any item for a character map, and now reads the kinds. A list that does not decode counts as a
character map, because the mount must not store an unnormalized name.

## The assumptions

| Assumption | Evidence | Result |
|---|---|---|
| A new snap realm has flags 0 | ceph/ceph#64345 makes 4, "snapdir visible", the default. In `src/mds/snap.cc` (ceph/ceph-ci 652a57c9), the decoder keeps the stored flags. By the notes, only libcephfs with `client_respect_subvolume_snapshot_visibility` honors it | **Wrong.** New realms of directories now have the flag on every release. Whether the later version 8 sets it for older realms was not found |
| `osd blocklist ls` prints an array first | ceph/ceph#65681, merged, and ceph/go-ceph#1335: newer monitors print one object with both lists | **Wrong,** probably from 21 on: the parser would have thrown. The object's keys were not found, so every `addr` at any depth now counts. `osd dump` is stable, but has all OSDs |
| The truncation rules fit `allow_ec_optimizations` | ceph/ceph#69663: a truncation and a write in one transaction could corrupt data there. red-hat-storage/cephci#5460: plain truncations crashed OSDs | **Holds as far as read.** The rules avoid that transaction in every erasure-coded pool, so the flag would change nothing. The crash is in the docs' limits |
| Directories above subvolumes follow the global snapshot sequence | ceph/ceph#62682 adds `mds_use_global_snaprealm_seq_for_subvol`. The notes and Ceph's tests give the default true | **Holds by default.** With false, those directories omit old inodes that no snapshot of theirs needs. That was not run |
| `sessions` has the fields that the client check reads | `src/mon/Session.h` (ceph/ceph-ci 4d2d7e5a, of unknown release) | **Holds.** `MonSession::dump` has the same fields as in an older copy (ceph/ceph 01c52b1e) |
| `pg ls` has the scrub stamps | `src/osd/osd_types.cc` (ceph/ceph-ci 016c604d, `pg_stat_t` 30) | **Holds** for the deep and the clean stamp. The other fields and the manager's wrapper were not read |
| The guards' error codes | `src/osd/PrimaryLogPG.cc` (aainscow/ceph 0becaf8a, which has `omap_iterate`) | **Holds** for `ASSERT_VER`, `OMAP_CMP`, the paging of omap reads, and a write's `truncate_seq`. `CREATE`, and the checks of the blocklist and of full pools, were not read |

**Wrong guess.** That `src/mds/snap.cc` would show a fix-up for older realms. The only copy with the flag has none.

**Tests.** `NewerReleaseTest`, `KeyTypeTest`, `BlocklistOutputTest`, `test_key_type_that_librados_lacks_is_named`, and
`test_incompatible_encoding_is_damage_in_a_cluster_of_a_known_release` with monitors that report 20.2.5 and 21.2.0.
