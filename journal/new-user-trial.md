# New-user trial

A model that did not write the product followed the README and the runbook. It had read the source for the
[design review](design-review.md) beforehand, so it knew more than a new user would.

## Set-up

Two fresh Debian 12 chroots made by `debootstrap`: one with a clone of a `file://` URL and an unprivileged user with
`sudo`, and one with only the `.deb`. The cluster ran on loopback with cephx, 3 OSDs and 2 ranks. A libcephfs client
wrote 600 files of three owners. Then two dirfrag objects were removed and rank 0's journal header was overwritten, so
that Ceph marked the rank damaged. nsrebuild used the runbook's four keys, except in the last row below.

## Runs

| Commit | Installation | Steps | Result |
|---|---|---|---|
| `a79439f` | Clone; `make demo`, `make package`; the `.deb` | Runbook steps 1 to 8 and undo, with two agents | Worked, with the confusions below |
| `78dc88f` | Clone; `make && sudo make install`; the object class's `.deb` | All 11 steps, with two agents, `--restart`, undo and a writing mount | All 600 files had their contents and owners, and the file written through the mount survived. The scrub found no damage. The class decoded 640 of 658 objects |
| `1e0bbbc` | The `.deb` | The same, without step 4 | The same, through librados |
| `1e0bbbc` | The `.deb`, without `ceph-base` | The README's two commands, with the admin key and one agent | `HEALTH_OK` |

`make demo` took 6 min 46 s in the fresh chroot, with 7 jobs on a busy host. `apt-get purge` left no file behind.

Not tried: `clush` and the systemd unit, because a chroot runs neither sshd nor systemd. The agents were plain
processes with the unit's key. `systemd-analyze verify` found nothing in the unit but the absence of `man`.

## What confused

| Confusion | Now |
|---|---|
| `plan --restart --infer-owners` after `--keep-offline` had no effect | It first undoes the earlier job |
| `publish --subtree` with a misspelt path exited with 0, and its question did not name the subtree | It refuses, and names it |
| The summary did not say whether `--infer-owners` applied | It does |
| `--infer-owners` also guesses the mode, which made 0640 files 0644 | The runbook warns |
| One entry in lost+found stood for 312 files | The summary says that a directory counts once. It does not count the files below |
| No command said what to do next, and `status` called a planned job "planning" | `Next:` lines; "planned, not yet published" |
| "header and 0 bytes lost in 0 ranges", and rows of zeros | "has lost its header"; no such rows |
| `explain` rejected a relative path, and an inode number as lost+found spells it | Both work |
| The package recommended `ceph-base`, which installed 189 packages | It suggests it. On a host with `ceph-common`, 5 packages are installed |
| The README omitted `make install`. The runbook omitted `--yes`, and that it needs `ceph.conf` and `ceph` | Added |
| `make install` brings no `fusermount3`, and nothing said how to see that the object class is used | The runbook says `umount`, and names the counter |

Unchanged: the mount logs its state twice at the start, and `df` shows it with size 0.

## The short path

The whole runbook took about 35 commands, so it now starts with nine. `test_short_path.py` types them on three hosts that are mount namespaces, with the tarball, cephx and a
ceph-fuse mount. `clush` and `systemctl` are stand-ins there, so the drop-in file for device access is installed but has no effect.

## A second trial

It left five confusions. Its notes were not kept, so each was reproduced from a one-line description, and no new user has tried the fixes.

| Confusion | Cause | Now |
|---|---|---|
| The hint for a file of a shared project had mode 0600 | That was the repair's default, not evidence | `explain` and both CSV files give only `uid:gid`. JSON keeps its format. A mode from the siblings was rejected: see [inference](access-inference.md#options) |
| The question offered `blocklist` or `ignore` for an empty list | One answer both confirms the client check and decides about the list | With an empty list it asks for `confirm`, and stores `ignore`. A plain `y` is not enough, since it follows another question |
| "92 files become inaccessible", but "68 attributes-lost" | One counts the files below lost directories, and the other the lost inodes | One line gives the second count below the first, and says how they relate |
| A directory that was never flushed counted as lost | With any lost journal, each absent dirfrag was `fragment-missing`, even if a complete journal had the directory's creation | That finding has `is_replay`, so the verdict omits it. On the site with 84 deleted dirfrags, that leaves 84 of 1,072. Removing the finding was rejected: the lost rank may have imported the directory and stored it |
| Former clients had no name | Only a monitor session gave the key and host, and a crashed or suspended client has none | They also come from the `client_metadata` of the session map or the journal |

A directory whose creation was in the lost journal looks the same whether or not it was flushed, and the verdict says so.
