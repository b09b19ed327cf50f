# Simulating sequences of commands

**Problem.** The first simulation ran one `recover` and compared it with a fault-free run. It passed 10,000 seeds,
while a paused coordinator could zero fsynced data and a replaced job lost attributes. It never ran the mount, `undo`,
`--restart` or `cleanup`.

**Options for the oracle.** A fault-free run of the same sequence does not exist: faults decide which commands are
refused and which writes are acknowledged. The generator's ground truth has no links, xattrs or contents, and cannot
follow writes. So the oracle is a POSIX tree that only users' operations change. A small MDS produces the damaged
objects from the same operations. The damage always leaves evidence of each path, so the model needs no decision rule.

**Unknown outcomes.** The model keeps every possible tree. Not touching a file again after an interrupted operation
would be simpler, but would miss a replayed truncation that cuts a later write.

**What it found.** Before the fixes, 576 of 9,500 seeds failed. They included all five known faults, and these:

- A mount's data write timed out, the unmount released the lease, and the write arrived after reopening.
- An outside write to another key of a dirfrag left an unlink half done, so the inode had two primary dentries.
- A journaled rename replaced a hard link, and a lost rename moved the file on. The link returned.
- A promoted hard link had a lower version than an earlier unlink of its name, so a replacing job sent it to lost+found.
- `recover` named `undo` as the next step, and `undo` failed on an outside write.
- The mount's recursive search by backtrace overflowed a fiber's stack.

**Sensitivity.** Most fault draws select a class of writes, such as those of file data. Even so, the late replay of a
truncation and the `cleanup` during a rollback were each seen in one of those 9,500 seeds. Sequences are now longer,
and `cleanup` is likelier during a rollback. The late truncation is still the rarest: the 500 seeds of the unit tests
may miss it, so it has a scripted test. Three quarters of the mount's operations are refused.

**Where the model was wrong.**

- It compared a directory with the current statistics of its fnodes. An MDS compares the accounted ones.
- It expected a symlink without a dentry to become a file, although an earlier recovery had written its `symlink` xattr.
- It required an interrupted truncation to be atomic even after an MDS had started. Completing it then could cut
  acknowledged data, and the truncation was never acknowledged. The model now accepts a partial one in that case only.

## An MDS on an interrupted publication

Three of 22,500 seeds of `operator-sequence` failed on 0.3.0. Each fix was linked alone into that release, with its step weights, so that the seed kept its history.

| Seed | Verdict | Fix | Passes with |
|---|---|---|---|
| 14803 | The observer. It took the writes of `plan` to the job that it replaces for the start of a scan. A `cleanup` that precedes the request makes `plan` fail, with nothing written | A scan has started once the newest job runs its request | That fix alone |
| 16558 | The model. The operator removed the interlock with a symlink in transit, and its source was written afterwards: [no evidence decides that](half-written-moves.md) | It accepts root's ownership for exactly the inodes whose newest dentry a job had removed at such an MDS start | That fix alone |
| 15404 | The product. A rollback left a move half done and released the interlock | The interlock stays | Both that and the model's fix: the seed's operator now removes the interlock |

The workload hardly reached that state, and replayed no journal once the interlock was removed. Now only a mount's write prevents the replay. A new step kills a publisher and removes the
interlock, and the MDS may then change a moved file's mode and lose its dentry, after which the earlier mode must not return.

| | Seeds | MDS starts with inodes in transit | Changed and lost files |
|---|---|---|---|
| Without the new step | 600 | 6 | 2 |
| With it | 1,000 | 98 | 69 |

The model first counted an inode as in transit only if no dirfrag had it. One seed had a stale second dentry, and failed with the safe result.

Seeds 1 to 5,000 of `operator-sequence` then passed, and 1 to 2,000 of `sequence`. With `may_be_outdated` always false, 6 of the first 500 operator seeds fail.

## Workload and results

A simulated MDS builds a filesystem of about 20 inodes, with owners, xattrs, symlinks, hard links, fragmented
directories and sparse files of up to 1,101 objects. It crashes with operations that only its journal holds, renames
that only backtraces hold, and lost or corrupt dirfrags and journals. Then 2 to 24 steps follow, some of them overlapping,
under the faults above. Each process has its own address, and the store enforces the blocklist.

| Step | Does |
|---|---|
| A command | `plan`, `publish`, `recover`, `undo` or `cleanup`, with `--subtree`, `--keep-offline`, `--restart` or `--job` |
| A mount | Up to 30 writes through the mount's filesystem layer: create, mkdir, unlink, rmdir, rename, write, truncate, setattr |
| An outside write | Stores another application's object, or links a file into a dirfrag as `cephfs-data-scan` does |
| An MDS start | On a complete repair, its clients append to every file and change the tree, and it purges. On an incomplete one, it may link some files, and then fails |
| An MDS crash | Damages the repaired filesystem again |
| A thaw | Resumes the frozen processes and applies the held writes |

`--workload operator-sequence` adds the events that the [preconditions](../docs/preconditions.md) cover: another `--state-pool`, a recreated
MDS map, a clean stop, a cleared blocklist, journal replay after a killed command, and two commands at once. After a killed publisher, its operator may
remove the interlock, and an MDS may then change a moved file and lose its dentry. In both workloads an MDS stops at the interlock, unless
the operator has removed it. An inode that is in transit at such a start may become root's.

The model is a POSIX tree that only users' operations and the damage change. It knows no command and no decision rule.
Each seed must show that:

1. whenever an MDS starts on a complete repair, each inode has the model's paths, type, owner, mode, xattrs and contents,
   and each file its mtime. Backtraces, link counts, statistics and the inode table agree, and every object belongs to an inode;
2. every acknowledged mount operation has taken effect, and no refused one has. An interrupted one is complete or
   absent;
3. while the MDS serves, no process or late write changes an object's contents;
4. after the sequence, a fault-free `recover` succeeds, or its error names one command after which it does.

Statistics are not checked if another program linked a file after the scan of the job that reopened.

The product passes seeds 1 to 10,000. They have 46,123 faults in 32.2 million operations, 34,335 acknowledged and 3,355
interrupted mount operations, 15,927 checked repairs and 5,058 early MDS starts. The unit tests run the first 500.
To measure the sensitivity, each of these protections was removed in a copy of the source:

| Removed | Where | Failed, of seeds 1 to 2,000 |
|---|---|---|
| The version guards and registration of a truncation, and the clearing of its log slot | `truncate_file_objects`, `WriteLog::finish_transaction` | 2 |
| The evidence of a replaced job's unfinished moves | `scan_predecessors` | 27 |
| The evidence of its mount's unlinks and new names | `scan_predecessors` | 158 |
| The refusal to delete a job during its rollback or replacement | `prepare_deletion` | 18 |
