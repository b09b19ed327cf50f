# Rules apart from I/O, and typed datasets

## Problem

A review of 0.3.0 named three faults that the new engine did not remove:

- Decision rules had grown inside the code that reads for them. `src/rules` does no I/O, so each rule that needed one
  more object had been written in `src/planner` or `src/scan`, beside its read.
- Several files had several jobs. Four had more than 500 lines.
- A dataset was a string. A comment named its record type, and each reader and writer repeated it. The codec is
  positional, so a wrong type can decode without an error.

A detector of repeated lines found 83 pairs in `src` and 9 in `lab`. All but 6 matched by shape alone, and the largest are
tables and declarations. So nothing was merged but one test for a denied access, which existed three times.

## Rules

| Option | Result |
|---|---|
| Read everything that a rule may need, then call it | Rejected. Most of these reads depend on an earlier one and concern few inodes. Reading ahead would add operations |
| Pass a `store::ObjectReader` to the rule | Rejected. `src/rules` would depend on the store, and on object names |
| Pass a callback for each kind of input | Chosen. The reads and their order stay as they were, and `.ci/check-layers` keeps I/O out |

The new files in `src/rules` are `discarded_updates`, `journal_divergence`, `moved_inode_access`, and in `location/`
`backtrace_ages`, `backtrace_checks`, `name_state`, `number_use`, `renumbered_entries`, `shared_numbers` and
`superseded_links`.

`owner_inference` and `path_readers` stay in the planner. They walk `Ancestry`, a cache of a dataset.

## Files

| File | Lines before | After | Moved out |
|---|---|---|---|
| `planner/stages/resolve_inodes.cc` | 556 | 325 | The stats of objects, the correction of evidence, the records about names |
| `evidence/records.h` | 547 | 373 | The summary of an inode, the reports about journals and tables |
| `planner/stages/resolve_name_conflicts.cc` | 538 | 338 | The state of one name |
| `engine/scheduling/stage_scheduler.cc` | 537 | 454 | The description for `status` |
| `store/rados_cluster.cc` | 488 | 303 | The history of the MDS map, the creation of pools |
| `job/recovery_job.cc` | 451 | 214 | `JobCounter` |
| `planner/planner.cc` | 428 | 188 | The table of stages, their runner, the summary by project, one refusal |
| `planner/stages/verify_claims.cc` | 308 | 112 | Three steps of another stage, and their rules |
| `planner/moved_file_access.cc` | 262 | 66 | The rules |

`build_plan` was one function of 89 lines. It is now a list of steps.

## Datasets

`Dataset<Record>` is a name with a type. The engine still moves bytes: `open_cursor`, `open_table` and `get_output` have
overloads that wrap their results.

| Option | Result |
|---|---|
| A type that does not convert to a name | Rejected. Stage definitions, sealing and cleanup list datasets of different types, and some stages copy payloads |
| A type derived from `std::string_view` | Chosen. A reader can still decode a payload by hand, but `GroupReader` and the typed output accept only the declared type |

A writer accepts no conversion, not even from an alternative to its variant. So the change could not alter a stored
byte: each call that compiles serializes the type that it did before. Four deliberate mismatches were all rejected by
the compiler. It found none in the product.

74 datasets have a type, and 9 do not. Seven of those have an encoding of their own, such as the evidence with its
short records. One has two record types, and one is passed to its stages as a parameter.

## Evidence that no result changed

Measured on Ceph 16 with 2 OSDs and 4 ranks. Each namespace has 30,000 objects, 3 snapshots and 5% hard links. The damage
is 40 lost and 10 corrupt dirfrags, 1,500 renames, 30 directory renames, 30 collisions and 3 cycles. The program before
these changes recovered it with `--keep-offline`, `undo` restored the damage, and the new program recovered it again.

| Further damage | Audit records | Changed objects | `verify` digest and audit log |
|---|---|---|---|
| None | 6,429 | 2,097 | Equal |
| 2 journals destroyed | 5,666 | 1,586 | Equal |
| The metadata pool lost | 53,534 | 1,419 | Equal |

The generator makes no reused inode number and no reset journal. The unit tests cover those rules, and no expectation
in them changed. Speed was not measured. A typed cursor adds one forwarding call per method.

## What failed

The split of `evidence/records.cc` left the object class without `inode_summary.cc`, since
`src/osd_class/CMakeLists.txt` lists its sources. A module links with undefined symbols, so the build passed, and so did the
unit tests and the comparison above, whose OSDs have no class. An OSD then could not load it. After moving code,
run a test of that scan path, or `ldd -r` on the class.

## Left as it is

- The codec is positional. Tags would change every stored format, and golden bytes now guard the records.
- `src/mount` holds FUSE, the tree reader and the write log in one directory, and `src/recovery` includes the last two.
- `RangeSet` and the two caches stay hand-written, and stage names still mix hyphens and underscores.
