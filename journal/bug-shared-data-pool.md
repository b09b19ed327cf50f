# Two filesystems share a data pool (H3)

**Found by** a tester, a model. A second filesystem wrote to the data pool in its own RADOS namespace. Release 0.2.0 recovered the first one, undamaged, with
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

**Cost.** A filesystem that shares a pool with another one that has files of its own can no longer be recovered. Keys need read
access to the other filesystem's metadata pool.

**Tests.** `test_unsafe_pools.py`, which also has the nearest case that must work: an alternate metadata pool.
