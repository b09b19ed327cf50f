# Moved entries could not be found by their former paths (OPS-9, F1)

**Found by** testers, all models. `audit --path /source` listed nothing of what the plan moved away, nor the lost data
below a moved directory. The report had no moved entry and no file with lost data.

**Cause.** Only entries in lost+found had a previous path, and only for the top of a subtree.

**Fix.** The planner gives a moved or duplicated inode the path of the dentry that it leaves. The filter follows moved
directories, so their descendants need no field. The page has two more lists, and its search matches ancestors in
every path column.

**Cost.** One more ancestor lookup for each moved inode, and `--path` reads the log at least twice. The page still holds
20,000 entries of a list, says so, and names the command for the rest.

**Tests.** `test_audit_path_covers_the_former_path_of_a_moved_entry`, and
`test_report_finds_moved_entries_and_lost_data_and_is_private` in a browser.

## Deleted entries had the paths of stray directories

**Found by** a tester, a model, on a site of 184,000 entries with daily snapshots. 168 of the report's 254 "moved" rows were deleted entries, now at
`~mds0/stray3/...`. 75 entries of lost+found had such a last known path, and so counted under the project "/".

**Cause.** A deletion under a snapshot is a move to a stray directory. Former paths were built from the parents' repaired links.

**Fix.** Such an inode has `dentry-removed` at the name that it had. The row of a deleted directory also has its last link outside the stray
directories, which former paths and projects follow. Those links can form a cycle, so a walk follows each once.

**Rejected.** A new finding code would make every reader of the log learn a fourth word for a deletion. The inode's `stray_prior_path` is exact, but
is not in the evidence, and would cost a read per deleted inode. So a stray that no other claim names still shows its stray path.

**Tests.** `test_deleted_entry_paths.py`, seen to fail before the change, and `ReportedPathTest`.
