# A source gave access where the evidence showed it to be outdated

**Found by** a tester, a model, with the scripts below.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `test_access_former_location.py` | After a lost move or ACL change, a private file returned or was opened at a public path | Only a directory's owner and mode were compared, and only for names | `restore/lost_updates.cc` compares the ACLs and the location too, for names and attributes. An inode whose directory differs from the backup's stays closed |
| `test_access_stale_hard_link.py` | After `mv current previous; ln v2 current`, `current` returned as v1 | Only the link counts were compared | The file's ctime must precede the backup |
| `test_access_layout.py` | New files went to another tenant's RADOS namespace | The repair's guess counted as set | A layout that equals the plan's is removed first |
| `test_backup_after_deleted_plan.py` | After `cleanup` of a mere plan, a link returned below a lost `chmod 700` | Each deleted job counted as a repair, which turned the comparison off | The deletion record says if the job wrote nothing. After a real repair every journaled update may be lost |

A listing has the same flaw. So a line applies only if no surviving ancestor can be searched by more users than the listing shows, and a line from another
directory gives only the owner's bits if the backtrace predates the listing.

**What failed.** The first version compared versions in the job's evidence, which is deleted when the filesystem reopens. A directory now counts as changed since the backup only if
its ctime is between its record's and the job's start, and is not its mtime.

**Cost.** More stays closed or absent, with `update-lost` or `link-uncounted`: the links of a file that was written since the backup, and what is below a directory
with a lost update that a user has changed since the repair. A listing does not show a lost move of an ancestor.

**Tests.** `test_restore_outdated_source.py`, `test_restore_lost_names.py`.
