# Checking the plan before it is sealed

## Problem

Nothing checked a plan except its checksums. A review found a history that loses a file: the journal has
`mkdir /a/P`, `ln /x/f /a/P/l` and `rm /x/f`, its lost tail moved P, and /a was stored without P. The link became f's
primary dentry, P was discarded as superseded, and `route-changes` dropped the insertion with the directory.

The cause was that only primary dentries asked for their parent to exist. A journaled hard link now does too, but only
for a directory that a journal created or moved. For any parent, the stale link in `ln; rm; rmdir` would bring the
deleted directory back into lost+found, because parents are required before null dentries are applied.

## Options for the check

| Option | Cost | Finds |
|---|---|---|
| `verify` over the plan's overlay | A second scan of the whole namespace | Everything |
| Global totals: inodes in equal inodes out | None | No inode's name, and a loss cancels a duplicate |
| A balance for each changed inode | One small record per changed dentry, and one stage | Any loss or duplicate between the decision and the bytes |

The balance was chosen. `place-inodes` emits stored minus decided dentries, `build-objects` decodes the prior and
planned bytes that it is about to seal and emits added minus removed, and `check-dentries` requires zero. An intact
file emits nothing, and neither does a dentry that is rewritten in place. Reachability is checked in `trace-paths`, which
has each changed directory's ancestors already. The first two options were not built or timed.

The check trusts the decision that an inode exists. It does not see a cycle of directories of which none changes;
`cut-cycles` and `verify` cover that.

## What the tests showed

The random histories now also run with readable and partly readable journals, 300 seeds each. The guess was that they
would hit the history above. They did not, with the check in place and the fix absent: a directory almost always gains a
file or a flush before its link matters. So the history has a test of its own, and `plan_check_test.cc` injects three
planner defects to show that the check rejects them.

## Cost

The check was not timed by itself. With all of the other new checks and rules, `nsrebuild-lab synthetic --objects 2000000
--seed 77` took 9.3, 9.0 and 8.3 s, against 7.6, 8.2 and 7.4 s for 13edded. The runs alternated, on the synthetic store of a
32-core host that had some other load.
