# Creating the keys

**Problem.** The runbook made its four keys with 28 lines of bash. A model that tried the runbook as a site's administrator asked
for one command instead. The script had already [emptied keyrings once](bug-runbook-keys.md). It also left two edits to the reader: pools
without the filesystem's tag, and further pools to read.

| Option | Verdict |
|---|---|
| Ship the script as a file | It still needs the `ceph` command, and `agent-spec` would need a second copy of the grants to check a key. |
| Print `ceph auth` commands | Merging into an existing key needs its current capabilities, so the output is stale as soon as it is saved. |
| Replace an existing key's capabilities | It cuts off another filesystem's running recovery. |
| Key names with the filesystem in them | It changes every command and the systemd unit. |
| **Add the missing grants, in the program** | Chosen. `admin::list_key_roles` is the only definition. |

The grants have the script's text, so keys that the script made count as unchanged.

**Merging.** Each grant is compared whole. The script searched for its entire string as a substring, so a key with
`pool=nsrebuild.cephfs2` at its end could count as having `pool=nsrebuild.cephfs`. The script also dropped services that it did not name.
Ceph's grammar has no escapes, so names with quotes, commas or semicolons are refused before any change.

**A filesystem named `all`.** In a tag grant, that value matches every filesystem. Such a filesystem's pools are granted by name.

**Files.** A keyring is written to a `mkstemp` file and renamed, so it is never empty or readable by others, also if its predecessor was.
Its name has the cluster's, or `--cluster backup` would replace the default cluster's keyrings.

**Interface.** `store::KeyDatabase` has its own connection. Four more methods on `Cluster` would have needed fakes in the memory store
that no job uses.

**The backup timer's key** was first a documented `ceph auth` command, and needed a first backup with the admin key, which created the pools. It is now a fifth role
that may create those two pools by name. The runbook's cleanup keeps it, since the timer outlives an incident.

**Cost.** `--read-pool` applies to all four keys, although only the first two read an earlier job's state pool.

**Tests.** `test_create_keys.py`. `test_runbook.py` runs every step under these keys, and tries what they must not permit.
