# Listings gave files to other users, or were misread

**Found by** testers, models, with `test_access_listing.py` and `test_known_listing.py`.

| How it showed | Fix |
|---|---|
| Another filesystem's listing gave a file to the owner of the same inode number | A line whose name and directory both differ does not apply, and a listing that mostly has such lines is rejected |
| The mask of an ACL that left no trace became the group's bits | Without ACLs in the listing, the group gets only what others have, or what a backup gives it. `--listing-without-acls` states that the site has none |
| A line without an inode applied to another file after `mv current previous; mv next current` | It does not apply if the backtrace has a former location of an ancestor whose ctime is later than the listing |
| `find`'s mtime of 1 was rejected | Up to 3 digits, and `find`'s 10 decimals, are seconds. Other short numbers may be dates |
| A target that starts with `"` swallowed rows | A field that has a newline and a row's delimiters is rejected |

Removing the others' bits too was rejected: `/home` would stay closed, and only an ACL entry that denies what everybody else has needs it. That case stays undecidable.

**Cost.** A site without ACLs needs the option. A line without an inode costs one read of its backtrace.

**Tests.** `test_restore_listing_limits.py`, `listing_reader_test.cc`.
