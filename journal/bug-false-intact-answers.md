# `explain`, the summary and the page reassured without proof

Found by testers (models), with `test_site_intact_answers.py`, `test_site_report_arguments.py`, `test_site_escaped_paths.py`, `test_site_stale_entry_count.py` and
`test_limits_neighbor_hints.py`, and by a model that used the page in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| The page was green for a mistyped path, another user's path, a path in an incomplete snapshot and a hard link | No match counted as no damage, although the page has only the findings | No answer to a search is green. It says what the page cannot tell |
| A hard link's second name had no finding, and `--path` omitted it | A record had only the primary path | `link_paths` has up to 1,000 other names. A record for each name would have changed every count |
| `explain` called a hard link into a lost rank intact, and an excepted subtree's root | It went by the typed path | It also tests the primary dentry's directory |
| `explain` called a file intact below a locked directory, or after an earlier recovery had locked it, and omitted the new path below a renamed directory | It read only the inode's own findings | It names those ancestors and jobs, and follows moves |
| A locked directory of hard links was not in the list to unlock | Recursive statistics omit hard links | Its own entries count too, so it is listed. Links further down are still not counted |
| A lost dirfrag's missing entry was not counted after an export | The former rank's older fnode counted | A newer dirstat counts if a dirfrag is lost. With all dirfrags present it may lag, so it does not |
| `report` overwrote its `--from-audit` input, and accepted an empty one and any `--path` | No check | All are refused |
| A path with a backslash was found in only one form | Output is escaped, and input was not | Both forms are tried |
| The counts had strays, and lost+found twice below a lost root. A name like a command got options | | They are omitted, counted once, and left alone |
| The page had two rows for a deleted or renamed file, and counts that differed from its lists | Rows were merged by both paths, and a directory's button ran a recursive search | One row per last known path. A button shows the entries that it has counted |
| Only about 420 nameless files of different clients got neighbors | The cache held every path, so it was limited to 2,048 blocks | It holds only paths next to a gap, and the limit is 32,768 blocks |

The tests are `tests/e2e/test_path_answers.py`, `tests/e2e/test_report_answers.py`, `tests/e2e/test_report_neighbors.py` and `tests/e2e/test_redo_list.py`.
