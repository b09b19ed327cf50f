# The first fixes of backups and precedence had eight flaws

**Found by** a tester, a model, who read [those](bug-backup-of-damaged-metadata.md) [fixes](bug-source-precedence.md). Each script is the test of the same name.

| Test | How it showed | Fix |
|---|---|---|
| `test_restore_listing_after_backup.py` | A `find` listing removed a backup's ACL, and gave the group its mask | A line without ACLs keeps the backup's if owner, group and mode agree, and otherwise loses the possible mask. Every selected backup is searched |
| `test_restore_names_of_partial_backup.py` | Names came from the older, whole backup, so a moved file returned in a public directory | The newest backup comes first. An older one adds only the names of damaged dirfrags |
| `test_restore_root_only_after_earlier_job.py` | After any job, a backup's `0:0 0700` was left to `--infer` | It is logged, and only reported as closed |
| `test_backup_without_root_inode.py` | Without the root's inode, an empty backup was whole | It is partial |
| `test_restore_interrupted_links.py` | The command's own first link set the ctime, so a repetition gave up the second | The link count decides once one link exists |
| `test_restore_listing_after_repair.py`, `test_restore_newer_backup_xattrs.py` | A nightly listing with few closed inodes blocked the backup, and a newer backup kept an older one's quota | Repeated guesses count as signs of the repair, and two closed inodes suffice. An unchanged xattr of an older backup is replaced, except for a layout |
| `test_backup_fragmented_bound.py` | After an export above a fragmented, pinned directory, an intact filesystem's backup was partial, and its plan reported damage | The exported subtree ends at a bound of any frag, so the new directories below that stay whole in the journal |
| `test_backup_after_exported_rmdir.py` | So was one after an `rmdir` and an export of the parent. The check also took minutes with `--max-ops` | The parent's journaled removals apply before any read. A directory without its root frag's object is searched only to confirm damage |

**Cost.** A `find` listing that is applied before the backup leaves the inode without its ACL until one command has both.
