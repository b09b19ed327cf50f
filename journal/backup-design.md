# Backing up a filesystem in service

## Problem

In a trial on 184,000 entries, a recovery could not return 108 ACLs, 198 hard link names, 28 symlink targets, or any quota or pin: no
backtrace has them. A snapshot does not help, since it is in the same dirfrags. The goal was 100 bytes per inode, in no more time than a plan.

## What is read

| Option | Why not |
|---|---|
| Walk the tree through the MDS | Every inode passes through the cache of an MDS that serves users |
| Copy the metadata pool's objects | A dentry has about 450 bytes, and an older copy of a dirfrag cannot be put beside newer ones |
| Dirfrags only | On a quiet filesystem, a change can stay in the journal for days |
| Flush the journals first | It makes the MDS write, and needs a key that may `tell` it anything |
| The recovery's order: list the pool, then read the journals | A change that is stored after its dirfrag was read, and trimmed before the journal is, is missed |

So the journals come first, by the recovery's own task. Their objects are named from the header, because a listing would take as long as the
scan. The pool walker took a dirfrag that vanishes between two pages for an error, but a running MDS deletes one in each split.

Nothing orders a rename against the scan, so a moved entry may be seen twice or never. The higher version wins, and a missing one is reported
at the restoration. Reading the journals a second time would cover only the last minutes of a long scan.

## What is stored

| Option | Why not |
|---|---|
| Keep the engine's sealed datasets | The backup would depend on the engine's format and on a live job object, and could not be one file |
| An omap key per inode | 3.2 billion keys in the OSDs' RocksDB, uncompressed |
| Records by directory | A lost inode is known by its number, and may have been renamed |

Records are sorted by inode key, in segments that tasks write themselves. A segment's name has its checksum, so a repeated or speculative task
overwrites nothing with other bytes. Only the committed tasks' segments are in the manifest.

Only the command completes a backup, on the condition that its empty manifest is unchanged. A later backup removes that manifest before the
segments, so a paused command cannot complete a backup that has lost its segments, and then delete the older ones.

## Which backup a job uses

A backup after a repair has root as the owner of every lost inode. A time would depend on two hosts' clocks, and the MDS map's epoch restarts
with a lost monitor store. So a backup records the newest job's number, and clocks decide only between different state pools.

## Measured cost

On [the same site](../docs/restore-attributes.md), 142,000 inodes took 19 bytes each and 1.4 to 2.0 s, where `plan` took 10 to 20 s. While many were still in the
journals, they took 33 bytes each. `bench/backup_latency.py` times a client that creates, syncs and removes a file, on 500,000 objects and 4 OSDs that share an overloaded
32-core host with the backup. Its p99 latency was 32 to 42 ms without a backup, and 53 to 112 ms while backups ran without a pause (three runs each). `--threads` and `--max-ops` limit that load.
