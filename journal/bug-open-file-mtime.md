# The mtime of a file that was open (H12, G9)

**Found.** By a model that recovered a site of 130,000 files after the loss of two journals: 381 correct mtimes moved forward
by up to 152 s, so workflow engines would rerun their jobs. The feature workload had also once seen an open file keep an
older mtime than replay gave it (G9).

**Cause.** A client keeps its writable range for some time after `close`, so a stored dentry often has one, and the record of
its release is lost with the journal. The rule of the MDS, which takes the newest mtime of all objects, then takes the time
of the backtrace write.

**Fix.** With an incomplete journal, only a write of data raises the mtime. Object 0 counts if the OSD names a client in
`client_ranges` as its last writer. `tar` and `cp -p` set an old mtime, so if the times were ever set, only a write after the
ctime counts. A later mtime that does not count is reported as `mtime-uncertain`.

G9 was no bug of ours, as far as it could be reproduced; its image was not kept. In a comparison of open files with replay,
mtimes differed only for empty striped files, for which the MDS invents a size of 131,072 bytes and then takes the time of
the backtrace write.

**What else was tried.**

| Option | Result |
|---|---|
| Keep the recorded mtime, and report every such file | An overwrite keeps its old mtime, although the objects prove it |
| Ignore object 0 | The same for every file of one object |
| Count object 0 if any client wrote it last | `cephfs-data-scan` is a client, and writes xattrs to every object 0 |

**Cost.** One more read of object 0 for each such file, and a new finding code.

**Tests.** `OpenFileTest`, and `test_lost_file_updates.py`, which compares 72 histories with replay.

**Regression.** A tester, a model, had a second client overwrite the file after its dentry was stored. That client is not in
`client_ranges`, so the new contents kept the old mtime, where 0.2.0 advanced it. Any client now counts as a writer, and only
the MDS does not. See `test_mtime_of_second_writer.py`.

**Second regression.** A tester, a model, showed that repair tools are clients too. After `undo`, `--restart` or `cephfs-data-scan`,
the time of an xattr write became the mtime. The OSD records the map epoch of the last write, and the MDS map that of the last
failure. A client that wrote from then on counts only if `client_ranges` lists it; otherwise the file is `mtime-uncertain`. A tool's
write still counts if an MDS has failed again since, or if the MDS map has lost that epoch. It costs no read. See
`test_mtime_after_xattr_write.py`.
