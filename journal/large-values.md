# Values of any size that Ceph stores

## Problem

A record had at most 80 MiB, so that its run fitted into one object under the default `osd_max_object_size` of 128 MiB. A
planned change holds the prior and the planned value, so a dentry above 40 MiB stopped the plan with exit code 1, and a message
that named no object and no step. A stock MDS serves a dentry of 85 MiB. Subvolume snapshots add old inodes to the dentry of
`/volumes`, and any repair below it changes its statistics, so one such dentry blocked the whole recovery.

## Options

| Option | Changes | Leaves |
|---|---|---|
| Split the values of a planned change across records | A fourth plan format, and each of the plan's readers: publish, undo, the move log, the mount, inheritance | A journaled dentry above 80 MiB, which is one record of the evidence, and then of a resolution and two edits |
| Store the planned value as a difference from the prior one | The same readers | Every value above 80 MiB |
| Split any large record into records with a common prefix | A wrapper around each cursor and table | Duplicates interleave, and record counts are wrong |
| Continue a large run in further objects | The four places that name a run's object | Nothing below 3 GiB |

The first option was the first guess. A test with a journaled dentry of 85 MiB refuted it: the scan failed with a record of 89,129,511
bytes, before any plan existed. The last option was built, and the others were not. It covers every dataset, changes no
record and no plan format, and adds no work per record. An object holds 96 MiB of a run. No earlier run is that large, so
stored jobs read as before.

The move log wrote a value together with up to 2 MiB of earlier ones, which could exceed `osd_max_write_size` although the
value did not. It now writes a large value alone. That was found by reading, and has no test.

## Limits

- A task holds several copies of such a value, whatever `--memory-limit` says.
- A dentry that a repair grows beyond `osd_max_write_size` stops the publication with the message that names that option.
- Release 0.3.0 reports a run of several objects as truncated.

`large_value_test.cc` covers plan, mount, publication and undo with 85 MiB of random bytes, and `test_large_dentry.py` does so on
Ceph without the mount. Both failed before the change. Any engine must pass them.
