# A backup of damaged metadata displaced or destroyed the good one

**Found by** a tester, a model, with `test_access_retention.py`. After a power event the timer stored 2 of 22 inodes as `latest`. `--keep` deleted the
good backup, and `--export` overwrote its only copy, so 0 of 20 files were restored.

**Cause.** Nothing checked that a backup was whole. The rank of a dead MDS stays `up:active`, the journals' reports were ignored, and an absent dirfrag
looked like an empty directory.

**Fix.** A laggy rank is refused, and so is a live range of a journal that two passes cannot read. [The dirfrags must cover each directory](bug-backup-during-split.md).
Otherwise the backup is partial: it exits with 4, deletes nothing, does not count for `--keep` and replaces no export. `latest` is the newest whole backup, and later
partial ones come first for the inodes that they have. An export that a job needs is imported if the pool lacks it, and keeps a second name.

| Rejected | Why |
|---|---|
| Store nothing during damage | One corrupt dentry would stop the backups for months, and the old one would revert every later `chmod 700` |
| Store a partial backup without a journal | Its records can be older than the previous backup's |
| Refuse to replace an export that a job needs | The export would stay outdated until `cleanup` |

**Cost.** Format 2 of the manifest, which 0.4.0 does not read. Partial backups accumulate until the damage is repaired. A dentry that is missing from a dirfrag
with a readable fnode is not detected.

**Tests.** `test_backup_retention.py`.
