# A killed mount leaves blocklist entries for 10 years (K10, not a bug)

**Found by** a model, in a field trial: 8 entries, one for each RADOS connection of the mount.

**Why they stay.** In one history the mount was killed. In the other its host is suspended with a write in its send buffer. The cluster sees the
same in both, and in the second the write would overwrite newer data once the entry expires. An entry has the nonce of one connection, so it
affects no other client. Once the process is known to be gone, `ceph osd blocklist rm` removes it.
