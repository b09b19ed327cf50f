# Every reopening needs the operator's answer about former clients

A client writes file data straight to the OSDs. One that is not blocklisted can write its cache over newer data after reopening.
[Fencing](client-fencing.md) finds the clients that have a record or a monitor session. This entry is about the others.

## No evidence rules out an unlisted client

These histories leave the same pools, maps and monitor sessions:

1. A client mounts, writes into its cache and is suspended. The monitors restart. The journal returns to its state before the mount, through a
   disk that lost confirmed writes, an outdated OSD or a backup.
2. No client mounts, and the monitors restart.

Only the first needs a fence. An OSD refuses a valid write only by address or capabilities. The blocklist has no ranges of nonces or global ids,
a data object's last request has only the global id, and neither a `truncate_seq` nor a snapshot id makes an OSD reject an overwrite. A stock
MDS reopens in both histories, with the overwrite.

## What 0.3.0 tried: ask only if records are lost

Testers, which are models, found each of these by suspending a client with dirty data. Each fix added a sign of loss, and most added needless stops.

| The job reopened after | Sign that was added | Its cost, or a wrong guess |
|---|---|---|
| A lost session map, or an ambiguous session | The first stop with exit code 5 | |
| A damaged or reset journal | Damage in its live part | `--yes` stopped on the very incident that it is for |
| A journal cut at its lazily saved `write_pos` | A session whose unreadable key names the filesystem | Wrong guess: that complete records show a session to have had no mount |
| A lost newest journal object | A last entry that is cut at an object's end | A crash leaves the same bytes |
| `event splice` | A live `NOOP` event | |
| `reset session` | Version 0 beside a trimmed journal, or a final reset event | Wrong guess: any reset event. A repair leaves both |
| One lost key of the session map | A writable range without an address, if a journal or open file table has the file | Any stored range stopped undamaged filesystems, since strays keep theirs. An old range still could |
| `mark_unfound_lost revert` | A log version above the user version | Wrong guess: that RADOS keeps no trace. A deep scrub then counted as a revert |
| A revert to a deep scrub's version | Any peering between the last write and the scrub | A stop for an idle journal |
| `--restart`, `undo`, or an upgrade | Inheriting the loss from earlier jobs | A later incident stopped, until undone jobs were skipped |
| A lost job object or state pool | An interlock that no job explains | |
| `undo` and `cleanup` after a revert | A copy in the job counter | Lost with the counter |
| A plan in an unreadable state pool | That pool | Another filesystem's pool stopped every job with the runbook's keys |
| `undo` after a revert, then another state pool | None | Data was still lost |
| History 1 above | None | Data was still lost |

## Options

| Option | Outcome |
|---|---|
| Add the two missing inheritances | Leaves history 1 and every needless stop |
| Trust only a journal that an MDS wrote last | Tried. It passed three of the four open tests, and left history 1 |
| Always ask | Chosen. It deletes every sign above, one dataset of the planner, and a read of the OSD map history |

0.3.0 had rejected this, because every script then carries an answer, which also skips the check where a loss is known. That is true, but the
typical incident has a lost journal, so scripts needed the answer already. A stop that is sometimes absent also suggests that its absence is a proof.

**Cost.** `recover --yes` alone no longer reopens an undamaged filesystem. It says so at its start, so that the operator can check the hosts during
the scan. That stop also reads the pools' versions once more, as `--keep-offline` does. On a terminal the answer belongs to the first question, so one
command suffices. An empty line defers it until the plan is shown, since checking a thousand hosts must not delay the scan.

**The check is in one place:** `require_preconditions`, before the phase in which MDS daemons may start. So it covers `recover`, `publish` and an agent
that takes over. `undo` reopens nothing: it restores the session records, and the operator starts a stock MDS. A writing mount
[needs the answer too](bug-mount-former-writer.md).

**Found in the review of the first draft.** For a written repair, it asked for `blocklist` without naming the sessions. And any corrupt byte but 0 in the stored
answer counted as an answer.

## What remains of the tracking

| Kept | Why |
|---|---|
| A job inherits the ambiguous sessions of the incident's earlier jobs, also of deleted ones and of those in other readable pools | A listed client may have lost its monitor session since, and `blocklist` then missed it. It now holds for every job, not only after a visible loss |
| The reason for an incomplete list: no `sessions` capability, an unreachable monitor, an unreadable state pool | `blocklist` then does not cover even the connected clients |
| The answer is stored only after the command's question | A declined `blocklist` had stayed in force |
| `recover --yes` prints the summary before it exits with 5 | No later command shows it |

Another filesystem's default pool is read too, since filesystems may share one, but not while it has an inactive PG: that had delayed `plan` by 30 s without a
message. Any other state pool that is down costs one operation timeout per reading. The copy of a deleted job's list is lost with the job counter.

## An unreadable key needs the operator

An early version blocklisted a session whose monitor capabilities have `fsname=`, and so an RBD client and a CSI provisioner. A key is evidence only if all of its
capabilities are readable, and serve nothing but a mount. The runbook's keys may not run `auth get`, which would reveal every secret, so such a session is ambiguous
for them. `test_client_of_a_destroyed_journal_is_blocklisted` therefore needs an answer with that key, and shows that `auth get` alone removes the need.

The monitors show no session's start time, and a session's `osd_epoch` is only the last map sent. So its id is compared with a later id of the same monitor: that of a
restarted MDS daemon, or of the job's first query. Wrong guess: that any other session with a holder's name is its successor. A hung predecessor keeps its session, and its old
id hid every later client. The daemon must be a standby in the current map.

## Tests

`test_client_check_stop.py` and `fence_test.cc` cover the question. History 1 is `test_client_of_a_journal_that_looks_complete_overwrites_nothing`, and the
reverts are in `test_reverted_journal.py`. The harness used to note each write to a journal, and to repeat a command that had exited with 5, which hid needless stops. It now
gives `ignore` by default and repeats nothing. With `ignore`, `test_client_in_lost_tail.py` and `test_earlier_mds_instance.py` prove that the job itself found the client.
