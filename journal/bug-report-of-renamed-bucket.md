# A successor's report omits the entries of a renamed lost+found directory (open)

**Found by** a tester, a model. The mount renamed a bucket, or `lost+found` itself. After `recover --restart`, the entries were still below it, but
the report's CSV file had none of them.

**Cause.** `is_move_superseded` (`src/cli/effective_findings.cc`) compares the paths of the parents instead of their inode numbers.

**Not fixed, and not yet tried.**

**Test.** `test_report_of_renamed_bucket.py`, which is expected to fail except for its control.
