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

- The repair creates and removes objects, and so does a mount, so `--keep-offline` listed the pools again at its end. It now does
  so only after a mount's writes: see [store-windows.md](store-windows.md).
- A removal under a snapshot leaves a whiteout, which is still listed and reads as absent. The reply to `list_snaps` has
  its version.
- A merged PG may continue from the lower version of the two. For such a pool, the OSD map epoch of each object's last
  write is compared too.
- The scan now waits until every PG has answered the probe. Without its first version, a PG could never be proved unchanged.
- A stage that has not ended has no readable output, so a command cannot check a job in mid-scan before resuming it. The
  check before sealing finds the change, and the command then replaces the job.
- Wrong guess: a job in phase `repaired` always has versions of that phase. A plain `recover` that is killed there has
  none, and was replaced in 4 of 1,000 simulated seeds.

## A frozen command

`start_job` made the filesystem not joinable, to prove that it would later be permitted to reopen it. A command that
was frozen just before did that to a filesystem in service. Monitor commands have no guard, so:

- The proof is now a command with an invalid value. A monitor checks capabilities first, so EINVAL means permitted.
- The coordinator checks for staleness after it has collected the clients' addresses, and before it blocklists them.
- The coordinator's own `joinable false` is reversed if an MDS holds a rank afterwards.
- `--restart` abandons a job by compare-and-swap against the phase that it saw.

`frozen_command_test.cc` freezes a command before each of its monitor calls in turn.

## Another program writes after the job or a mount has

Release 0.2.0 stopped comparing at the job's first write, because its own writes raise the versions too. After `plan`, a
removed dirfrag and one write through the mount, `publish` exited with 0 and left unreadable files. If the other program
rewrote the dentry of an interrupted unlink, the inode became both linked and a stray, and the MDS purged its data.

| Option | Outcome |
|---|---|
| Plan again after any mount write | Rejected: urgent access would always cost a second scan. |
| Log the version of each own write | Rejected: a crash between the write and its entry makes an own write look foreign, and killed mounts are ordinary. |
| Log the names that the job may write, beforehand | Rejected: it exempts the very dirfrags that the mount uses, and costs a write per file. |
| Count own writes against `last_user_version` | Rejected by reading: an OSD raises that version to the PG log's, which failed guards advance too. |
| An xattr as a mark | Rejected: another program's write keeps it, and `undo` must be byte-exact. |
| The object's mtime as a mark | Chosen. librados sets it on every write, so another program erases the mark, and it is atomic with the write. |

A publisher already kept each object's mtime, so the plan's `prior_mtime_ns` identifies its writes. Every other write gets
a fixed remainder below the millisecond. One outside write in a million has that remainder by chance, and a program that
restores mtimes is not noticed in a planned object.

- A mount's write would erase the trace of an earlier outside write, so the mount checks each dirfrag that it has read
  for a transaction. That needs no further operation.
- Removals have no mtime. The plan lists its own, and the mount logs the inode of each truncation with the transaction.
- No manifest has the objects that the job created. An interrupted publication creates the absent ones again.
- Wrong guess: an attempt counter shows whether a publication was interrupted. A crash just after the phase became
  `reopening` left the count of an uninterrupted run. The phase at the driver's start is used instead.
- The mount's unit tests had a cluster whose PG versions were always 0, so no test of the mount could see a comparison.
- The cost: each resumed or taken-over publication lists and stats the changed PGs once, which is nearly all of them. An
  uninterrupted `recover` does not.
- Wrong guess: that cost is paid only after a fault. A mount that is in use changes most data PGs between any two requests, so each
  `publish --subtree` read every object. In the promise check, at 80 operations per second and under faults, two of them took 42 and
  224 s. A subtree now compares only the metadata pool. Its repair is as provisional as the mount's writes, since the final request
  compares the data pools before any journal is reset.
- The promise check then stayed in the phase `reopening` for over five minutes. A takeover by a newly started agent cannot rule out a gap,
  so it compared all pools again, for 120 to 190 s, before each attempt at the mount's finalization, which has no checkpoint. That phase
  now compares only the metadata pool. A comparison inside the OSD, or from the devices, would make the full one cheap enough.
