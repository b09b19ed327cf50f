# One real cluster per test

## The problem

The tests kill MDS daemons, fail filesystems, blocklist clients and read cluster-wide logs. On a shared cluster they
would disturb one another, so the question was whether a private cluster can be cheap enough.

## Start-up

A monitor, 2 OSDs, 4 active ranks and a standby start in 5.1 s (real Ceph, one run, 32 cores, data on tmpfs).
From that run's log: the monitor answers after 0.3 s, formatting the OSDs ends at 2.1 s, booting them at 4.6 s, and
pools, filesystem and four ranks take 0.2 s more. The settings were not measured one by one.

- Monitor commands go through one librados connection instead of the `ceph` program.
- OSDs are formatted in parallel with the monitor, without contacting it.
- `paxos_propose_interval` and the monitor and MDS ticks are short. Failure detection is not shortened, since a
  loaded host would then evict healthy daemons.
- `bdev_aio_max_queue_depth = 128` keeps many OSDs within the host's `fs.aio-max-nr` of 65,536.
- `mds_bal_interval = 0` turns the balancer off, so only pins move subtrees.

## Wrong guesses

- `mds_bal_fragment_interval = 0` was meant to split directories at once. It disables splitting. With 1, three of
  four scrubs after a plain journal replay never ended: rank 0 asks the other rank for dirfrag `*` of a split
  directory and retries forever. The check now repins such directories.
- The workload hung in four of seven runs with no request in any MDS. The client's stack showed it waiting for a
  rename that had already failed.
- An unlinked file in a snapshot does not stay a stray; a removed directory does.
- The oracle first read journals with `cephfs-journal-tool event get json`, and reported a correctly placed file as
  misplaced. That output has no dentries for imports. With a decoder of its own, the report went away.
- A respawning MDS repeats its recent log lines, so old errors looked new.

## What the random workload found in nsrebuild

- With no damage at all, a file had nlink 3 where journal replay gave 2. The MDS does not store the last changes of
  a removed directory, so its dirfrag kept an unlinked hard link. Links in a deleted directory are now removed.
- An empty file with no backtrace and a surviving hard link was dropped. The link is now promoted.
- With seeds 122 and 1010 a directory went to lost+found as `unlinked`, although a descendant's backtrace named
  its location. See [journal-evidence.md](journal-evidence.md).

## What it found in Ceph

Of seeds 1000 to 1049, 47 passed at first. Seed 1010 is above. The other two failed before `recover` ran.

- Seed 1002: `rmdir` gave ENOTEMPTY after the client had removed everything that it listed. After a restart the
  directory did hold a file. A subtree above it was being exported. The first guess, lagging statistics in the MDS, was
  wrong: the client's listing was incomplete. The workload now accepts that error from `rmdir`.
- Seed 1047: the reference replay aborted in `do_rename_rollback` with "newly corrupt dentry", on a dentry with the
  valid range `[2,head]`. The check runs before the rank has the snap table. Skipping such seeds would have dropped
  exactly the histories with a rolled-back rename, and turning the check off for the cluster would have hidden a bad
  `first` written by nsrebuild. So it is off for the reference replay only. The saved crash of that seed then replayed,
  and `recover` gave the same tree.

## What it found in the harness

- Seed 3118: "a second recovery changed objects". The MDS had begun to split a directory between the flush and
  `fs fail`, so the second recovery rightly finished the split. The check for a flushed journal looked for update
  events only, and now looks for fragment events too.
- An MDS that loses its rank executes itself again, and during `execve` its command line in `/proc` is empty. The lab
  took it for dead and started a second daemon of the same name.

## Totals

| Seeds | Passed | Failures |
|---|---|---|
| 1000 to 1049 | 47 | 1002 and 1047 (Ceph), 1010 (nsrebuild) |
| 2000 to 2049, after those fixes | 50 | |
| 3000 to 3149 | 148 | 3043 (nsrebuild), 3118 (harness) |
| 4000 to 4049 and 5000 to 5049, after those fixes | 100 | |

Fifty clean seeds did not show that the planner was right: the next defect appeared once in 200.

The case `depth_of_1000` was suspected of a cost in the product. Of 109 s under load, the two recoveries took 3.5 s.
Client calls took 92 s, since the harness names every file by its whole path.

## A directory of a million entries

`test_large_directory.py --directory-entries 1000000` passed in its one run, on real Ceph 16.2.15 with one OSD, on a shared 32-core host with a load average
near 50. The run took 69 minutes, of which the stages of each of the three recoveries took 69 to 72 s, mostly for the
scan. The rest is the MDS and the checks, so the default size is small.
