# Paths as users have them found nothing, or another directory (K5, F2, F3, F4)

**Found by** testers, all models. `explain /project/.snap/backup/file` said that the path is in neither tree. The report's search
found nothing for a path with quotes or a mount point, and said "0 of 0 matches" for an untouched file. A search for `/data`
also counted `/data2` and `/other/data`, so it disagreed with the project's row. The page did not say whether owners were applied.

**Cause.** `explain` walks head dentries only, and the search compared substrings.

**Fix.** A snapshot's findings are recorded at `DIR/.snap/NAME` and at the entry's path without those two components, so `explain`
looks there, and says so. It does not walk snapshot dentries: the audit log would have nothing more to show. The search compares
an absolute path by components, and drops leading ones until an entry matches. The page cannot know the mount point, so it names the
one that it assumed.

**Not changed.** A file that moved twice is found by its stored name and its newest one, but not by the name in between: the audit
record has one previous path. The other parts of these rows ask for new output.

**Cost.** `explain` reads the whole audit log for a path in a snapshot. A partly typed absolute path matches nothing until its last
component is complete.

**Tests.** `test_explain_accepts_a_path_in_a_snapshot`, and `test_report_search_accepts_pasted_paths` in a browser.
