# Packages, keys and golden jobs

## The man page and the completion

Written by hand, both would drift from the options. `help2man` reads only one `--help`, and loses the choices of a
value. Two hidden commands walk the CLI11 definitions instead, and a test compares their output with `--help`.

## One package list, in groups

At first every `make` target installed the whole list. Building the package on a storage server would then have
installed Debian's Ceph daemons and Chromium there. The list now has three cumulative groups. In a minimal
`debootstrap` root, as a user with `sudo`, `make package` installed no `ceph-osd`, and `make demo` then passed. The two
took 12 minutes with 4 compile jobs on an overloaded host, and 31 CPU minutes.

In that root both packages were installed, the agent ran as `nobody` with the unit's command line, and the OSD loaded
the packaged class. The unit itself has only been checked with `systemd-analyze verify`: no host with systemd as
process 1 was available. That is why it has no sandboxing beyond `DynamicUser`.

## Least-privilege keys

The agent's key is copied to every storage server, so `mon 'allow rw'`, which can delete pools, was too much. Measured
on 16.2.15:

| Attempt | Result |
|---|---|
| `allow command "fs set" with fs_name=... var=joinable` alone | EPERM. After the command check, the monitor also wants any grant with `w`. `mds repaired` is the same |
| Adding `allow service fs w` | Works, but also permits `fs fail` |
| Adding `allow service log w` | Works; `fs fail`, `fs set max_mds` and `osd set noout` stay denied. Chosen |
| `allow class nsrebuild tag cephfs data=...` | A parse error: `tag` is taken for a method name. The method must be named |
| `allow class nsrebuild scan_batch tag ...` | The scan silently fell back to librados. The call had a `stat` beside it, and an OSD wants one grant to cover the whole operation. The `stat` is gone, and the test requires that the class decoded objects |
| `class-read`, with the class in `osd_class_default_list` | Not chosen. The class lists a whole PG, so a client with `x` on one RADOS namespace could read the names in all of them |

The test reads the keys and the commands from the runbook, so the page cannot go stale.

## Golden jobs

A job used to record its release, and any other release refused it. An upgrade would have locked operators out of their
audit logs and undo images. A job now records only format versions.

Decoding stored records in a unit test would not show that a command can use them. The golden job is instead a
`rados export` of all three pools, about 40 KB. Two things stood in the way:

- A job is stale unless the MDS map has the failure epoch that it recorded. The capture and the test both advance the
  OSD map to a fixed epoch before `fs fail`.
- An import gives objects new versions. `undo` compares contents and works, but pending publication is guarded by
  versions. So the test cannot finish the publication of an imported job; it reads it, and undoes or replaces it.

The golden backup (`backup-1.tar.xz`) includes the state pool. Its job counter orders the backup before the job, so the test does not depend on
the clock of the capture. The expected attributes are what a client saw before the damage.

An archive that was captured 50 minutes earlier in development, before some records changed, failed all three tests.
