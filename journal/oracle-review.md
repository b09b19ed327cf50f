# The review of the feature workload's oracle

A reviewer who had not written them, a model, checked the replaced later-use check and the oracle's corrections. It accepted the
replacement: a second stock replay failed the old check, and the model takes its expected values from the client's calls. The
acceptance of a time in the year 2100 is closed. These objections are open:

| Where | What can pass | Proposed change |
|---|---|---|
| `losses.SNAPSHOT_CODES` | `snapshot-restored` or `snapshot-incomplete` explains every difference in its snapshot, and that difference proves the finding | Let them explain only names |
| `check_without_damage` | A finding of severity `review` with no difference | Fail on `snapshot-entry-inferred`, `snapshot-uncertain` and `mtime-uncertain` |
| `judge_later_use` | A fault of ours that shows in half of the runs counts in a quarter of its seeds. One stock occurrence excuses six of ours | Compare the first runs of both copies over a batch |
| `Records.list_additional_violations` | No rule is checked for a snapshot entry that only the recovered copy has | Exempt it only if the crash's records have the same violation |
| `is_compared` | A seed in which both copies end in one error, so that nothing is compared | Draw another history |
| `Cluster.list_mds_problems` | After a recreated MDS map, any number of failed read-only starts, at any time | Accept them only before the end of the command that registers ranks |
