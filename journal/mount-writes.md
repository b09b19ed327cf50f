# Interrupted and refused writes of the mount

Each case was found by a tester, a model. [The mount's design](mount.md) has the write log that they refer to.

## An interrupted overwrite kept its old mtime

**How it showed.** After a mount was killed, or closed by `plan --restart`, files had new contents with their former size and mtime, so a
backup would skip them. A write of `replaced` over the last bytes `old` left `rep`. None of these writes had been synced.

**Cause.** A flush stored the data before the inode, and logged only the removal of what lies beyond the former size.

**Wrong guess.** A kill just before the dirfrag's write does not show it, because that transaction is already logged.

| Option | Cost | Result |
|---|---|---|
| Log the data, so that a write is atomic | Every overwritten byte is written twice, once into an omap | Not built. POSIX promises no atomicity for an unsynced write |
| Store the mtime before every flush | One more transaction per flush | Tried first, and undone: the simulation's model rejected a write that had changed only the mtime |
| Store it only before a flush that overwrites | The same, but none for appends and new files | **Chosen** |

The model was wrong, not the attempt. It now allows the mtime alone, but only for an overwrite whose reply is EIO or missing:
`SequenceModelTest.OnlyAnInterruptedOverwriteMayChangeTheMtimeAlone`. A needless new mtime costs one backup of the file; a missing one loses the change.

**Tests.** `test_mount_killed_during_flush.py`. Its test of a write across the file's end demanded atomicity. It now demands the exact
prefix and a new mtime.

## A killed rename left both names

**How it showed.** A rename between two fragments writes the target, and then the source. If its mount was killed in between, the read-only mounts listed both names until
the next writing mount or the reopening replayed the log. Nothing was lost, because no write precedes that replay. The other operations on two dirfrags, such as an unlink, had such a state too.

| Option | Result |
|---|---|
| Write the source first | The file would have no name instead, and its attributes would be only in the log |
| Let any mount replay the log | A read-only mount's key cannot write |
| Readers apply the logged steps of each transaction that writes several dirfrags | **Chosen.** The operation is visible as a whole once it is logged |

A reader applies a step only to the version of the dirfrag that guards it, so its copy of the log may be outdated. That copy costs one read in each poll of the job, twice a second,
once a mount has written. A creation writes one dirfrag and is not applied, since its inode's objects may not exist yet.

**Tests.** `LoggedWritesTest` lists the directory before each write of a rename. It saw three different listings, and now sees two.

## A full state pool gave EIO after 30 s

**Cause.** The log's writes have `FULL_FORCE`, [so that the failsafe ratio stops them](bug-failsafe-ratio.md). The OSD then drops them
without a reply. `FULL_TRY` would answer, but an OSD refuses only a write that adds bytes or objects, and omap keys count as neither.

| Option | Why not |
|---|---|
| Read the pool's full flag from the OSD map | One more monitor command per second and mount, and a second opinion on what the OSD will do |
| Make each log write grow the control object | Concurrent writes arrive in any order, so some would shrink it and pass |
| **Probe:** at most once a second, before a write, truncate the control object to 0 bytes and then to 1, with `FULL_TRY` | Chosen. It costs two operations per second of writing |

An operation can still time out if its OSD passes both ratios within that second. **Test.** `test_mount_reports_a_full_state_pool`.

## The state xattr said "It accepts writes." where opening gave EROFS

It omitted two of the checks of `open_file`: a name that the repaired tree lacks, and the lease. Reading the holder from the control object
would be wrong for a dead holder, from whom a write takes over. So the xattr runs the same checks, and requests the lease as a write does. A
read-write mount requests it at its start anyway, if there is a plan. **Test.** `test_mount_state_of_refused_file.py`.

## The resulting error codes

| errno | Cause |
|---|---|
| EROFS | The directory is fenced, or the mount is read-only, closed or without the lease. Also, for the whole job: under a snapshot, in an encrypted or case-insensitive directory, and for the data of a file in an erasure-coded pool that was truncated before the job. The mount logs each reason once. |
| EACCES | Besides modes and ACLs: the current permissions are unknown, and the user is not root. |
| EIO | The dentry or its dirfrag is lost or undecodable, also when creating that name; a hard link's inode is unreachable; an object to be written was lost after the scan; or Ceph did not answer within 30 s. A read is repeated if the mount was stopped meanwhile. |
| ESTALE | The mount is closed, or an old view names a file that has been removed or, before a plan, truncated. |
| EXDEV | A rename between directories. `mv` then copies. |
| EPERM | `symlink`, `link`, `mknod` of a special file, or the name `.snap`. |
| EOPNOTSUPP | Setting or removing an xattr or an ACL; `fallocate`. |
| EINVAL | `RENAME_EXCHANGE`, or a layout whose pool is not a data pool of the filesystem. |
| EFBIG | The file would exceed the filesystem's `max_file_size`, or a truncation would cover more than 2^20 objects. |
| ENOSPC, EDQUOT | The file's data pool or the state pool is full, or the reserved inode numbers are used up. |
| ELOOP | In an old view, a directory is its own descendant. |

A write that fails with EROFS has no effect. One that a timeout or the loss of the lease interrupts fails with EIO,
and may still take effect, but not after a later operation of this mount on that name or file. An interrupted write of data
can be stored in part; if it may have overwritten a byte, the file has the new mtime.
Buffered data that a full pool refuses is dropped, and each open descriptor of the file reports
that at its next `write`, `fsync` or `close`.
