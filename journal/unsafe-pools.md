# Pools from which no right tree can be planned

## A shared data pool

A second filesystem wrote to the data pool in its own RADOS namespace. Release 0.2.0 recovered the first one, undamaged, with
exit code 0 and 72 of 84 paths gone. Both filesystems number their inodes from 0x10000000000, and an MDS writes each backtrace
to the default namespace, so the other's backtraces had replaced ours, and were taken for newer claims.

Wrong guess: that refusing an active filesystem is enough. The remedy, `ceph fs fail`, leaves the same backtraces in the pool.

| Option | Outcome |
|---|---|
| Refuse every shared pool | Rejected: Ceph's recovery into an alternate metadata pool shares one with a failed filesystem, and there every backtrace is right. |
| Ignore backtraces whose layout has a namespace of the other filesystem | Rejected for now. Any directory or file can have its own namespace, so this needs a scan of the other's metadata pool and journals, and proof that our damaged tree uses none of them. The repair would also overwrite the other's backtraces. |
| Refuse an active filesystem, and a failed one with files of its own | Chosen. |

A filesystem has no files of its own if its inode table and journal show no allocation, or if one of the two is a copy or a
rebuild of the other. A copy has the same root btime. An MDS creates the root and the first mdsdir within a second, whereas
`cephfs-data-scan` leaves btime 0 and nsrebuild derives it from mtimes. An independent filesystem whose base inodes were rebuilt
earlier is taken for a rebuild, and one that was removed with `ceph fs rm` is not seen at all.

## An inconsistent PG

The scan reads primaries only. One that lacked two dentries gave a tree without an owner and a hard link, although two
replicas had both.

| Source of scrub errors | Misses |
|---|---|
| `ceph health detail` | Everything without ceph-mgr, and PGs beyond `mon_health_max_detail` |
| The primary's results, as for `rados list-inconsistent-obj` | Everything after the primary has restarted |
| `ceph pg query` | Not used: it needs more than `allow rw` |

The check uses the first two, and each has a test in which only it knows. Reading the replicas instead was rejected: librados
cannot choose one, and the repair's writes would then go to copies that differ.

`ceph pg repair` takes the primary's copy when no recorded digest contradicts it. On 16.2.15 no shard had an error,
and it removed both dentries from the good replicas. With the bad OSD's primary affinity at 0,
the same command restored both dentries, so that is the runbook's procedure.

Wrong guess: that the state `inconsistent` ends only with the repair. In two runs of six the new primary reported a clean PG
before any repair had run, and restoring the affinity dropped the request. The procedure now waits for a new deep scrub stamp. For
the same reason, Ceph can forget a scrub error when a PG's primary changes, and the check then cannot see it.

A PG's repair changes no object version, so the comparison for outside writes does not notice it. A job that has met an inconsistent PG
therefore stores the refusal, and must be replaced.
