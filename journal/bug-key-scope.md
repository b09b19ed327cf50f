# The keys allowed more than their page said

**Found by** a tester, a model, with `test_operator_key_scope.py`.

| It showed as | Cause | Fix |
|---|---|---|
| The agent's key failed the MDS of another filesystem | The job named a daemon by its global id, which no grant can limit to a filesystem | The grant covers only `FS:RANK`, and `create-keys` removes the wider one. A key that may not use the id falls back to the rank that the daemon holds |
| `create-keys --state-pool cephfs_data` let the backup key write every file | Only `recover` refused such a pool | `create-keys` makes the same check, also for the backup and scratch pools |

**Cost.** With these keys, a coordinator that is frozen between its read of the MDS map and the command can fail a later daemon of that rank over. Existing keys need `create-keys` again, for each filesystem.

**Test.** `test_key_scope.py`.
