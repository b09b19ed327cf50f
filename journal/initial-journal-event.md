# Journals that a stock MDS replays

## The first event of a reset journal

After `recover`, a flush, a mount, a write and a failover, no MDS became active on Ceph 16.2.15. The new journal
began with a reset event, as that of `cephfs-journal-tool` does. Its replay raises the versions of the session map and
the inode table in memory only. A flush drops the event without storing them, so later events are one version ahead.

| Option | Result |
|---|---|
| Add an event that marks both tables as dirty | Not built. A second replay of the reset event would raise the versions again, and wipe the sessions. |
| Start with a subtree map, as an MDS's own journal does | Chosen. Its replay changes no table. |

The subtree map needs a dirlump for each subtree root. With fnode version 0 the MDS takes the stored fnode instead, so
the event does not depend on the plan or on mount writes. The reset event also skipped 10 million inode numbers; the
planned inode tables now do.

## The lab's journals

A stock MDS marked each rank damaged that had a generated rename in its journal. Replay fetches nothing, so every
directory that an event changes must be in an earlier dirlump, with all of its ancestors. The lab wrote none.

Repeating the ancestors in each event would take about 1 KB per level. Each journal now holds each such directory once,
before the renames, in an entry of 1,150 bytes. That context is evidence too, so the checker expects a directory in it
to keep its attributes. Journals are larger than in release 0.1.0, so timings of the journal scan are not comparable.

Renames are still assigned to the ranks in turn, and rank 0 is authoritative for the whole tree. The other ranks replay
their events and discard them. Applying those too would need exports and peer updates.

## Truncations

The planned journal of rank 0 has one event that starts all interrupted and scheduled truncations, with each file's path in the repaired tree. If a mount has
written, reopening rebuilds that event from the stored tree. Such a job cannot be undone.
