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

## Which clients are blocklisted, and when

| Evidence of a client | Action |
|---|---|
| Its address is in a session map or in any surviving journal entry, even an expired one or one before a reset | Blocklisted before the scan |
| It is connected, and its id is in a session's key or a journaled request or inode | Blocklisted before the scan |
| It is connected with a key that serves only to mount this filesystem, as from `ceph fs authorize` | Blocklisted before the scan |
| It is connected, and only a stored inode's writable range has its id | Blocklisted once the scan has found that inode. An earlier write is an [outside write](../docs/publication.md#outside-writes) |
| It is connected with any other key that may mount this filesystem, such as `client.admin` | Listed as ambiguous, with the command that blocklists it |
| Its key cannot reach this filesystem's files, its session began after the failure, or it is a process of nsrebuild | None |

A key serves only to mount if it has no other capability. The coordinator can show that only if it may run `auth get` for the
key; otherwise the session is ambiguous. nsrebuild reports its host to the monitors as `nsrebuild@HOST`, so
options that `ceph config set` limits with a `host:` mask do not apply to it.

The manager's modules never replace a CephFS connection whose session has ended. So just before it releases the ranks,
the coordinator runs `ceph mgr fail` for the manager that was active at the fence. Once the ranks are active, it waits up
to 60 s for the new manager's modules.

Monitors do not record when a session began, but the global ids of each monitor rise. A session began after the failure if
its monitor had already given an id to a rank's restarted MDS daemon, or to the job's first query. A client that has
reconnected to a monitor may have its id from another one, so its session counts as older than the failure.
