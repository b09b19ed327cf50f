# The work to redo started too late, and a nameless file was offered to the wrong user

Found by a tester (a model), with `test_site_redo_list.py` and `test_site_intact_answers.py`.

| How it showed | Cause | Fix |
|---|---|---|
| With journals 0 and 1 lost, rank 1's unpinned subtree had rank 0's later time. Its nameless file was on the page of the owner of rank 1's only pinned subtree | The root counted for rank 0 alone, and a salvaged subtree map for its rank alone. But the lost entries can hold any export | Only a pin excludes a damaged rank. The rule for salvaged maps is deleted |
| A directory that had moved to an intact rank dated the lost journal | Any backtrace was taken for the trimming of the rank that had allocated the number | The directory's dentry must be in a subtree of that rank |
| A btime in the future gave a time after the failure | The newest btime counted | It must not be later than the mtime of the directory's object |

Each task now writes its 64 newest directories of each damaged rank, and the driver tests the first 64 of all, so the result does not depend on how tasks are split.
If none passes, the time is unknown. Comparing with the job's start would have made the audit log depend on a clock.

The cost: with two lost journals and no pins, the time is the earlier of both, and a nameless file reaches a user's page less often. The driver reads up to 64 objects per rank.

The test is `tests/e2e/test_redo_list.py`.
