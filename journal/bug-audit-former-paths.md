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
