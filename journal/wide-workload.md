# The widened feature workload

Testers, all models, found a stopped recovery, a cut file and an exposure in 0.4.0 that no random workload had met. The `wide` seeds of `test_feature_workload.py` add what those histories needed. Each feature is drawn by itself.

| Feature | Adds |
|---|---|
| subvolume | `/r0` is one, so its hard-linked files have no realm |
| ACLs | Access ACLs with a named user |
| earlier crash | Before the history, a crash leaves the objects of files whose numbers are used again |
| directory swaps | A directory moves below its former subdirectory, above pinned ones. Then one dirfrag is stored |
| uneven trimming | Only some ranks flush before the crash, and most such seeds lose no journal |
| readers | A key that is restricted to `/r0` opens each file there, as root and as a user |
| use after damage | `restore-attributes --listing`, and a change of every inode. No snapshot may change, unless it does on a stock copy too |

## On 0.4.0

25 seeds between 462000 and 462100 ran, with only the check after damage, on Ceph 16. They were selected for their features.

| Bug | Seeds |
|---|---|
| [A cycle above a pin stops the recovery](bug-cycle-before-cut.md) | 462034 |
| [A file that was moved into a lost dirfrag goes to lost+found](bug-move-into-lost-dirfrag.md) | 462022, 462030 |
| [An intact file grows into another user's data](bug-leftover-objects.md) | 462003, 462005, 462010, 462015, 462029 |
