# A successor's report omitted the entries of a renamed lost+found directory

**Found by** a tester, a model. The mount renamed a bucket, or `lost+found` itself. After `recover --restart`, the entries were still below it, but
the report's CSV file had none of them.

**Cause.** `is_move_superseded` (`src/cli/effective_findings.cc`) compares the paths of the parents instead of their inode numbers.

**Fix.** It compares the inode's parent with the one in the backtrace that the replaced job had planned.

**Test.** `test_report_of_renamed_bucket.py`.
