# Keeping an MDS out after a mount has written

## Problem

Only the `joinable` flag kept MDS daemons out, and `fs set max_mds` sets that flag as a side effect. With an intact journal,
an MDS then replays events that are older than the mount's writes. On Ceph 16.2.15, a file that the mount had changed to
mode 0600 had 0644 again after the next flush, and a later `recover` could not tell. The simulation had not found
this; a review of the replacement design did.

## Options

| Option | Why not |
|---|---|
| Reset the journals before the first write | They are the only evidence for the unpublished directories if the job is replaced |
| Keep every mount operation and apply it again in the next job | It cannot be ordered against what the MDS's clients did in between |
| Mark the rank damaged in the MDS map | We found no monitor command for it |
| Corrupt the journal's header | A later job would report lost evidence |

An extra key in rank 0's session map destroys nothing, stops the MDS before it reads its journal, and appears in its log.
The sessions stay, because a later job needs them to fence clients. That job empties the map anyway.
