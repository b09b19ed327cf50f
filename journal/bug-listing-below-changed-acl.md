# A listing opened files below a directory whose ACL, group or owner was outdated

**Found by** a model, with seeds 4003 and 4008 of `test_restore_random.py`.

**How it showed.** A lost journal had a `setfacl` that replaced one named user of a home with another. The repaired home admitted the former user again, but the lost
files in it were root's. The backup left them closed, as `update-lost`. The listing, which had the new ACL, gave them mode 0644, so that user could read them.

**Cause.** The search for outdated ancestors compared only the search bits of the group and of others. A lost `chgrp`, `chown` or change of an ACL entry leaves those equal.

**Fix.** `can_more_users_search` asks whether any user, with any groups, can search the directory now but not by its line. A field that the listing lacks, or whose name
does not resolve, counts as unchanged. The other histories with this evidence:

| History | Result |
|---|---|
| The directory was opened between the listing and the incident | Its ctime shows that, so the line applies |
| The same, and a user has created an entry in it since the repair | `update-lost`, as before for a mode. Nothing tells it from the lost change |
| The lost change only gave more users access | The line applies |

**Cost.** Two reads of xattrs for each surviving ancestor with a line, which the client answers from the reply that it already has.

**Tests.** `AclTest`, and `test_listing_opens_nothing_below_a_directory_that_admits_other_users`.
