# Lost entries below a path that starts with /lost+found were not reported (L13)

**Found.** Listed by the authors, and reproduced by a tester, a model, with `/lost+found-2024/group` and
`/lost+found/restored`.

**Cause.** The buckets of a replaced job count entries that the next job moves, so they are exempt. The exemption tested
only a prefix, the depth and the owner.

**Fix.** It also needs the exact name of lost+found, and below it that of a finding.

**Cost.** None.

**Tests.** `test_lost_entries_are_reported_in_directory_with_lost_found_prefix`.
