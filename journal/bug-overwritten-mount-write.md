# A file whose write through the mount was overwritten had no finding

**Found by** a tester, a model, with `test_client_former_writer.py`. It was a known issue.

**How it showed.** A former client that the operator had wrongly ignored overwrote a synced write of the mount. The job became stale, and its log named one object. The successor reported nothing.

**Cause.** The comparison only ends a job. Nothing passed its result on.

**Fix.** In each directory that a replaced job's mount has modified, the successor selects the files with a ctime after that job's start, and stats their objects. One with a later mtime that is not a mount's gives
`data-uncertain`. The clocks decide only a finding: a client whose clock is ahead by more than the time from the failure to the job can cause a false one.

**Rejected.** Passing on the comparison's objects. `--restart` and a mount's own detection run no comparison, and a tool that writes an xattr to every object would put every file in doubt.

**Limit.** If the mount writes the object again, its mtime is the mount's. The mount then makes the job stale, with the object's name.

**Cost,** counted from the code. A successor of a job whose mount has written has one more stage, which lists the modified directories and stats each object of a changed file.

**Test.** `test_overwrite_of_the_mounts_write_has_a_finding`, in which the mount's other file has no finding.
