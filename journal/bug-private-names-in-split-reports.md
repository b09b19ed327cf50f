# Split reports had others' private names, and omitted affected users

Found by testers (models), with `test_site_split_report.py` and `test_known_report_acl.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A group's page had names that were renamed or deleted before their directory was shared | A former name was judged by its directory's final location | If any record has another parent, owner, mode or ACL for a directory of the path, only the user who owns both the entry and its directory gets the name |
| A user's page had names inside another's home, whose attributes were lost | An unknown ancestor counted as searchable | It counts as closed |
| A group's page had names that an ACL denies to it | Only the mode counted, and its group bits are the ACL's mask | A directory has only the bits that its ACL gives to all of their users |
| A user below a directory of another group got no page | Only the group of the user's own directory counted, against the manual | Each group above counts, except root's, and unless the entry is another user's |
| No page named the work to redo below a directory that is not public | The notice needed a finding of that user | Every page has the time, without the path |

Hiding all former names in changed directories from everyone was the first idea. But a stale backtrace marks a directory as moved for years, and its owner would have lost the
last known paths of lost+found. Closing every directory with an ACL would have done the same to the common ACL that only adds a user.

The cost: users below a shared directory that has lost its attributes get no page, and the command counts those findings as unassigned. The members of groups and the paths of
cephx keys remain unknown.

The tests are `tests/e2e/test_report_privacy.py` and `tests/e2e/test_redo_list.py`.

**A regression,** found by a tester, a model, with `test_report_private_group.py`. Taking a directory's owner for a member of every group above it showed a name in another user's 0750 home. Only the groups of
root's directories now count.
