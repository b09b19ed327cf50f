# Fencing the former clients

A client writes file data straight to the OSDs, so one that is not blocklisted can overwrite newer data after reopening.
An MDS writes a session to the session map only when its journal segment expires, so recent clients are in the journal
alone. Release 0.1.0 blocklisted those after the scan, and missed a client with the admin key once both records were lost.

## Reading the journals before the scan

Without its header, only a listing finds a journal's objects, and that was the scan's listing.

| Option | Outcome |
|---|---|
| Scan the metadata pool, fence, then scan the data pools | Rejected: the two scans, usually on different devices, would no longer overlap. |
| Always list the metadata pool first | Rejected: intact journals would pay for it. |
| Probe around the header's positions, and list only without a header or after a reset near offset 0 | Chosen. Each journal is decoded once more. |

This pass ignores which entries are live. An expired entry or the stream before a `journal reset` is no evidence for the
tree, but it still names a client.

## Connected clients without an address on record

| Option | Outcome |
|---|---|
| Blocklist every client that a monitor lists | Rejected: that includes RBD and RGW. |
| Those that subscribe to the MDS map | `sessions` does not show subscriptions. |
| Those whose key appears in a surviving session | Rejected: the key may be `client.admin`. |
| The last writer of each data object | Rejected: it may be any RADOS program. |
| Those whose global id is in a request, a session's key or an inode's writable range | Chosen. A client with dirty data has such a range. |
| Those whose key serves only to mount this filesystem | Chosen. |

Wrong guess: a key for only the filesystem's pools belongs to a CephFS client. `profile rbd pool=cephfs_data` was
blocklisted. A key now also needs an MDS capability, and no class calls in a pool that another application shares.

The rest is listed for the operator. Each agent has up to 8 sessions, which would fill that list. A registry in the state
pool would miss read-only mounts and idle agents, and the key's name says nothing if it is `client.admin`. So each process
reports `nsrebuild@HOST` as its host name, through Ceph's variable `NODE_NAME`. The extra connection that asks each monitor
for its sessions sends no host name, and listed itself until it was omitted by id.

## The manager

The `volumes` module pools its CephFS connections, and drops one only after 60 idle seconds. A blocklisted one fails for
as long as something retries.

| Option | Outcome |
|---|---|
| Spare the manager and keep its session | Rejected: it caches the old tree, and writes data for clones. |
| `mgr fail` at the fence | Rejected: the new manager's modules would wait for an MDS during the whole job. |
| `mgr fail` only if a record names the manager | Rejected: that record may be lost, or reset by an earlier job. |
| `mgr fail GID` just before the ranks are released | Chosen. The monitors blocklist its connections, and the id makes a repeated or late command harmless. |

Wrong guess: the `ceph` command waits for the new manager, so nsrebuild need not. A manager is available before its modules
have started, and answered `fs subvolume create` with ENOTSUP. The coordinator now polls `fs volume ls`.

## Blocklisting on a guess

Release 0.2.0 took two things as proof of a mount that were none. Without `auth get`, `fsname=` in the monitor capabilities
was enough, although the same key's OSD capabilities served RBD. And a CSI provisioner's `tag cephfs metadata=*` covers only
this filesystem's pools if there is no other filesystem.

| Option | Outcome |
|---|---|
| Delete the rule for keys | Rejected: every client of `ceph fs authorize` would be ambiguous, and the answer `blocklist` would also hit the sessions with wide keys. |
| Keep it only on positive evidence | Chosen. All capabilities must be readable, and grant nothing else. The rule runs only if session records are lost: complete records show that the session had no mount. |

The cost is that the runbook's keys, which may not read other keys and their secrets, leave those clients ambiguous.

## Stopping for the operator

The check runs before the ranks are released, in the coordinator, so an agent that resumes `recover --yes` stops as well. The
repair is written first, and the pools are recorded as for `--keep-offline`, so the operator's decision overlaps the writes. The
answer is an object of the job and no part of the request: a running coordinator sees it, and it survives a takeover.

A replaced job may already have reset the journals, after which the records look complete. So a job inherits the loss from
a predecessor with the same failure.

`cephfs-table-tool reset session` leaves version 0, but so do a new rank and our own repair. Version 0 therefore counts as a
loss only if the journal names a client whose address is unknown. A single removed key of a session map leaves no trace.

## Which sessions began after the failure

The command `sessions` shows no time.

| Option | Outcome |
|---|---|
| The session's `osd_epoch` against that of the failure | Rejected: it is the last map sent, and an old client can ask for a new one. |
| Compare the global id with any later id | Rejected: each monitor counts on its own, and jumps by 10,000 when it restarts (4,112 to 14,100 on 16.2.15). |
| Compare it with a later id of the same monitor | Chosen. `global_id_status` shows whether the monitor that holds the session allocated the id. Without cephx it is `none`, and the id's remainder by the monitor count names the monitor. |

The later ids are those of the job's own first query, and of the MDS daemons that held a rank in the last map in which a rank
served clients: each restarts when it loses the rank. Other standbys do not count, because one may have started just before
the failure. A session that began between the failure and the first such id cannot be told from an older one, and is ambiguous.
