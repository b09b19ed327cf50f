# Two violations of the operator sequences were the simulation's own

**Found by** two developers, both models, with `simulate --workload operator-sequence`. A seed's schedule changes with the product, so each showed at one commit only.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 317 | A symlink was where the model expected a regular file | Its dirfrag was lost after an MDS had served a stale job. A replaced job's move log still had the dentry, and the recovery restored its true target and xattrs, as root's. The model knew only dirfrags and journals | The model also accepts the exact lost values, if the inode is root's |
| 700015 | "a fault-free recover succeeded without a complete repair" | `recover` had refused, and named `undo` and then `recover --state-pool`. The simulated operator ran only the first | It runs both |

**Tests.** Each seed failed at its commit, and passed there with only these changes.
