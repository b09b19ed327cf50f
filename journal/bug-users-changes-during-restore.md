# `restore-attributes` reverted its users' work

**Found by** a tester, a model, with `test_access_live_users.py`.

| How it showed | Cause | Fix |
|---|---|---|
| After a kill, a repetition restored an ACL that its owner had removed | "Planned owner, no ACL" counted as a step of the change | The ACLs change only while the inode is root's alone, so no user can produce a step |
| Likewise it made a link again that she had moved | A pending link was always made | The record has the file's ctime, which must be unchanged |
| Ten new files in a directory made its lost names `possibly-deleted` | Today's fnode was taken for the incident's | The plan's fnode comes first. One that an MDS has stored since shows nothing, if the journal's header proves that the creation was not trimmed |
| A directory's mtime was set back over a creation | It is reset after each change, with no condition | The directory is listed before and after, and gets the current time if another entry differs |

The random test, `test_restore_random.py`, found two more. A listing's 0700 was logged, the command was killed, and a new entry set the directory's ctime: the backup's 0755 then stayed
as `changed` (seed 143). An unconfirmed change that only removes access is now made again. And a repetition did not list the other names of an inode with a logged one.

The directory's change attribute was rejected for the last one: a fragmented directory has only the maximum of its dirfrags' counters.

**Cost.** Two listings of each directory that gets a name or a symlink. A file that is written between a kill and the repetition may lose its pending link. A kill skips the second listing.

**Tests.** `test_restore_live_users.py`, `PrecedenceTest`.

## Open: a chmod between the check and the request

The xattrs were set between the two, with one request each. The inode is now checked again after them, which costs at most one request
(`test_chown_while_the_xattrs_are_restored_is_kept`). A change that adds only xattrs or an mtime sends no owner and mode. The window that remains is one request long, unless the command is paused.

No request of the MDS protocol changes an inode on a condition, so only caps could close it, and only a delegation makes libcephfs keep caps between two calls. An attempt on Ceph 16.2.15 took a delegation, let another client
start `chmod 400`, and then sent `chmod 644`:

| Inode and delegation | Other client | Own request | Final mode |
|---|---|---|---|
| File, read | none | recalls its own delegation, and waits for it | 644 |
| File, read | waits | waits behind it | **644** |
| File, write | none | applied locally | 644 |
| File, write | waits | waits behind it | **644** |
| Directory | | `ceph_ll_open` does not return | |

A delegation delays the other request, but the MDS has queued it by then, and it revokes the exclusive cap at once. Ours follows it, and no call withdraws a request. Checking for the recall first only moves the window.
The change attribute shows the race only after the other value is gone. `test_chown_between_the_check_and_the_request_is_kept` is an expected failure.

## Open: a killed change of an ACL in a directory that is in use

Seed 7072 of the random test found it. A backup gave a directory 0750. A newer listing's ACL, which keeps the group out and admits one user, was logged, and the command was killed. A new entry then set the ctime, so the repetition reported `changed`, and the group kept its access.

Another history leaves the same attributes, times and log: the change was applied, the owner removed the ACL, and then created an entry. Repeating the change would there admit a user whom she has removed, so that only trades one exposure for another.
A durable mark while the directory is root's, between its two requests, would decide it, at the cost of a second flush and log write for each batch. That was not built. One command with both sources has no such state.
`test_acl_of_a_killed_command_is_applied_although_the_directory_was_used` is an expected failure.
