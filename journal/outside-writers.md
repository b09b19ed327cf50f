# Writers other than the job

## Another program writes while a job is idle

After `recover --keep-offline`, new damage and a second `recover`, the command resumed the old job, reopened the
filesystem and exited with 0. Only the time between `plan` and `publish` was checked, through `pg query`, which needs
`osd 'allow *'`; with a narrower key the check was silently skipped. An interrupted scan had no check at all.

| Option | Outcome |
|---|---|
| Never resume a repaired job | Rejected: `--keep-offline` would cost a second scan. |
| `pg query` at more points | Rejected: the result would still depend on the key. |
| The version in the reply to a listing | librados does not pass it on. |
| The version in the reply to removing an absent object | Chosen. It is the PG's `last_user_version`, and needs only `allow rw`. |

On 16.2.15, four such probes returned 0, 0, 0, 0; then 5, 3, 8, 5 after 50 writes; then 10, 6, 16, 10 after 50
removals; and repeating them changed nothing. A PG that splits passes its version on, so a split is no longer a reason
to skip a pool. A merge makes the job stale.

The versions at the start of the scan are read in a thread of their own, and only a command that resumes the job
compares them. An uninterrupted `recover --yes` therefore still works if another application shares a data pool.

Left open: in mid-publication the job's own writes raise the versions too.

## A frozen command

`start_job` made the filesystem not joinable, to prove that it would later be permitted to reopen it. A command that
was frozen just before did that to a filesystem in service. Monitor commands have no guard, so:

- The proof is now a command with an invalid value. A monitor checks capabilities first, so EINVAL means permitted.
- The coordinator checks for staleness after it has collected the clients' addresses, and before it blocklists them.
- The coordinator's own `joinable false` is reversed if an MDS holds a rank afterwards.
- `--restart` abandons a job by compare-and-swap against the phase that it saw.

`frozen_command_test.cc` freezes a command before each of its monitor calls in turn.

## Clients that only a destroyed journal records

An MDS writes a session to the session map only when its journal segment expires, so recent clients are in the
journal alone.

| Option | Outcome |
|---|---|
| Blocklist every client that a monitor lists | Rejected: that includes RBD and RGW. |
| Those that subscribe to the MDS map | `sessions` does not show subscriptions. |
| Those whose key appears in a surviving session | Rejected: the key may be `client.admin`. |
| Those whose key covers only this filesystem | Chosen: blocklisting them can affect nothing else. |

The key's OSD capabilities decide if the coordinator may read them. Otherwise `fsname=` in the session's monitor
capabilities does. A client with a wider key, or without a monitor session, is still missed.
