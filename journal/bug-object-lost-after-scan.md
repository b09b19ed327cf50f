# RADOS loses or reverts an object after the scan (ENG-1)

**Found by** a tester, a model. The only OSD with a dirfrag's newest copy failed after `plan`. After `mark_unfound_lost`, `publish`
exited with 0, and the directory listed none, or 19, of its 20 files.

**Cause.** A PG was compared only if its `last_user_version` had changed, which `mark_unfound_lost` does not do. A reverted object
also has an older version, and the comparison looked only for newer ones.

**Fix.** A PG's state now includes its primary OSD and the epoch in which that OSD came up: the copy that the scan read cannot be
lost while that process stays the primary. The manifest has the version of each object that the scan read, and any other version
is a change.

| Option for a revert | Outcome |
|---|---|
| Compare every PG whenever the OSD map changes | Rejected: on 640 servers that is a second scan for each request |
| A hash of the mtime in the manifest | Built first, because both scan paths had the mtime. It failed both revert tests: the dirfrag's last write had kept the mtime |
| A log version above the object's own version | Rejected: it cannot tell a revert before the read, after which the job must continue, from one after it |
| The version in the manifest | Chosen. The object class had to decode it |

The first attempt also changed the manifest's format and still read the manifests of 0.2.0, so `--restart` failed on such a job. A
tester found that within minutes. A job of an earlier format is no longer compared, since its plan is never published.

**Cost.** A varint for each first data object and dirfrag in the scan's output. After an OSD restarts, its PGs are listed and
statted once. `--keep-offline` stats those objects at its end. A read error of a primary that stays up is not covered.

**Tests.** `test_unfound_after_scan.py` and `PoolStateTest`.
