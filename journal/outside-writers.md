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
to skip a pool.

## Another program writes during the scan

At first only a resumed job compared the versions, and a probe that timed out counted as equal. A dirfrag that changed
during an uninterrupted scan was therefore published with exit code 0, while one RBD write to a shared pool made a paused
job stale. A PG's version now only selects the PGs to examine. An object that was written or created has a version above
its PG's recorded one. A removal leaves nothing, so it needs the names:

| Option | Outcome |
|---|---|
| A count or digest per page of the listing | Rejected: it shows a removal but cannot name the object. An XOR names only a single one. |
| An invertible Bloom filter per page | Rejected: it fails for a lost PG, and now and then for two objects. |
| Names from the evidence | Rejected: it is keyed by inode, and lacks tables, journals and empty dirfrags. |
| A manifest of the names, one record per page | Chosen. It is never sorted or shuffled, and is read only for a changed PG. |

Measured on the synthetic store (`nsrebuild-lab synthetic --objects 3000000 --threads 4`), the scan's output grew from 117.0
to 128.9 MB, or 3.8 bytes per object. That includes this release's other changes to the evidence. The host was too loaded
to measure the time.

- The repair creates and removes objects, and so does a mount, so `--keep-offline` lists the pools again at its end.
- A removal under a snapshot leaves a whiteout, which is still listed and reads as absent. The reply to `list_snaps` has
  its version.
- A merged PG may continue from the lower version of the two. For such a pool, the OSD map epoch of each object's last
  write is compared too.
- The scan now waits until every PG has answered the probe. Without its first version, a PG could never be proved unchanged.
- A stage that has not ended has no readable output, so a command cannot check a job in mid-scan before resuming it. The
  check before sealing finds the change, and the command then replaces the job.
- Wrong guess: a job in phase `repaired` always has versions of that phase. A plain `recover` that is killed there has
  none, and was replaced in 4 of 1,000 simulated seeds.

Left open: in mid-publication the job's own writes raise the versions too.

## A frozen command

`start_job` made the filesystem not joinable, to prove that it would later be permitted to reopen it. A command that
was frozen just before did that to a filesystem in service. Monitor commands have no guard, so:

- The proof is now a command with an invalid value. A monitor checks capabilities first, so EINVAL means permitted.
- The coordinator checks for staleness after it has collected the clients' addresses, and before it blocklists them.
- The coordinator's own `joinable false` is reversed if an MDS holds a rank afterwards.
- `--restart` abandons a job by compare-and-swap against the phase that it saw.

`frozen_command_test.cc` freezes a command before each of its monitor calls in turn.
