# Design review

A model that did not write the code read all of `src/`, most of `lab/`, the end-to-end harness and the docs, starting
at commit `1ec4bd9`. It looked for wrong layers, repeated logic, dead code, unclear names, tests that cannot fail and
bugs.

## What found what

| Method | Yield |
|---|---|
| Reading | Every bug but one, and nearly all repeated logic |
| A detector of repeated lines | 58 pairs, of which one was worth merging. The others are tables and struct declarations. It missed every real case below, because each copy was written differently |
| Counting each identifier's uses, and each field's reads | All the dead code |
| The include graph | One cycle |
| clang-tidy, flake8, mypy, shellcheck | Nothing at the starting commit |

Merging repeated logic was the most productive step: two of the bugs showed only when two copies were put side by side,
and a third only when a merge included two headers together.

## Bugs

| Finding | Action |
|---|---|
| **P2 violated.** The planner and reopening each split a large change into parts. The planner's copy marked only the last part as a removal, and the publisher skips a removal's later parts. A leftover dirfrag above 16 MiB therefore kept its last dentries, as duplicate primaries | One `split_into_parts`. `LeftoverFragmentLargerThanOneWriteIsRemoved` failed before the fix |
| `settle_names` had its own `try_decode_dentry`, without the scan's plausibility checks. A corrupt snapshot dentry that still decoded beat the journal's good copy | It uses the scan's function |
| The test for that fix showed another: the id of a snapshot dentry that only a journal holds was not counted as in use | `resolve_inodes` counts it |
| The simulation and the generator each defined `nsrebuild::lab::Node` in one library. That is undefined behaviour, and linked only because no member had the same symbol | `SimulatedNode`. No other name is defined twice |
| `recover --restart --infer-owners` after `--keep-offline` did not roll the repair back, so the option had no effect and the repair could no longer be undone | `--restart` first undoes a repaired job that is not stale |
| `explain 10000000123`, as lost+found spells an inode, read the number as decimal and said that there was no finding | Hex digits alone are accepted |
| The summary and `verify` counted 11 directories per rank that no client sees | They are left out |
| The report gave a directory in lost+found the size 0, and a search for a file below it found nothing | No size; a path also matches the entries above it |

## Layers and files

| Finding | Action |
|---|---|
| `audit/` and `merge/` included each other | `AuditRecord` moved to `merge/` |
| `docs/architecture.md` omitted `report/` and `base/`, and put `merge/` above `engine/`, which nothing enforced | The table is a strict order, and `.ci/check-layers` checks it. It also keeps CephFS out of `engine/` and `store/`, and the decision rules out of the lab's checker |
| `lab/cli/ground_truth.*` held both the options and a cluster connection | `options.*` and `lab_filesystem.*` |
| `cli/summary.cc` also asked for confirmation | `cli/confirmation.cc` |

## Logic that existed twice or more

| Logic | Copies | Now in |
|---|---|---|
| Following omap pages | 6 | `store/omap_paging.h` |
| Splitting a change into parts | 2 | `planner/change_parts.h` |
| The rjenkins hash | 2 | `base/jenkins_hash.h` |
| Whether a path is in a subtree | 2 | `base/path.h` |
| Whether a directory is an mdsdir or a stray directory | 3 | `cephfs/types.h` |
| Whether a mode has a known file type | 2 | `cephfs/inode.h` |
| A dirfrag's object id | 2 | `planner/dirfrag_reader.h` |
| The SplitMix64 finalizer; a loop over indexes on several threads | 2 each | `lab/generator` |
| A tree entry from `lstat`, in the harness | 2 | `harness/tree.py` |

These stay, each for a reason:

- `verify`, the lab's checker and the Python oracle repeat rules on purpose: they are the independent checks.
- The engine's block cache is an exact LRU for one thread. The mount's cache is shared by threads.
- `store/` runs monitor commands on `std::async` threads, and `recovery/` on the engine's runtime, which the
  simulation replaces. `store/` is below that runtime.
- `base/serialize.h` is hand-written where Protobuf would serve. Records must sort bytewise and be deterministic, and
  the object class must bring no library into the OSD.

## Dead code

Removed: `PlannedDirectory::changed_frags`, `ObjectChange::part_count` and three evidence fields, all of which were
stored and never read; `format_open_files_object_name`; `Cluster::get_fsid`; seven unused format constants.
Encoders and decoders that only tests call stay, because the round-trip tests need both directions.

## Names

Everyday words and metaphors became technical terms: victim, witness, rival, roster, tally, deal, vouch, silent and
aftermath. Methods called `run`, `finish`, `place`, `resolve` or `report` got a noun. The rule `only-claim` became
`only-location`, because `explain` printed it below three claims that agreed.

## Tests

No test asserts nothing, and the checkers have tests that make them fail. `escape_name`, on which all output of file
names depends, had no test of its own, and now has.

## Left as it is

- Stage names mix `resolve-inodes` and `write_objects`. They are stored in jobs and matched by tests and benchmarks.
- `verify` does not check link counts, remote links or statistics, as its page says.
- The summary and the report group by top-level directory, which says little where everything is below `/projects`.

## Cost of the linters

`make lint` passes. It needs 63 CPU-minutes, nearly all in clang-tidy: 11 minutes with 8 processes on a 32-core host
with a load average of 60. That projects to under 3 minutes on 32 idle cores.
