# A former data pool of another filesystem prevents every recovery

**Found by** a tester, a model, who ran the commands that messages print. An empty directory kept its layout after
`ceph fs rm_data_pool`, and the pool went to a second filesystem. `recover` exited with 3 and advised
`ceph osd pool application rm` and `ceph fs add_data_pool`. After those, the second filesystem's clients got EPERM in the
pool, and `recover` refused the pool as shared. Detaching it again brought back the first refusal.

After a lost monitor store, with the second filesystem not yet recreated, nothing refused the pool. `recover` renamed intact
files after the second filesystem's backtraces, linked that filesystem's files, and rewrote their backtraces. Emptying
lost+found then purged their data.

**Cause.** `list_detached_pools` includes the data pools of other filesystems, and `find_detached_pool` counts a
directory's layout, although a directory has no object in that pool.

**Fix.** A pool belongs to another filesystem if that one's MDS map has it, or its application tag names another filesystem.
Directories and files are counted apart. A directory's layout in such a pool refuses nothing, and is reset as for a deleted pool.
If this filesystem's MDS map is the original one and another map has the pool, the operator has removed it, so files do not
refuse either. No message advises a command for such a pool.

**Rejected.** Ignoring every pool with another tag. A map that is recreated under a new name leaves its further pools with the old
tag, and their files would lose their layouts.

**Regression.** See `bug-renamed-filesystem-pool.md`.

**Second fix.** With a recreated MDS map, a file that was left in the pool refused every plan, with no step that worked. Now another
MDS map that has the pool settles its owner there too, unless that map also has this filesystem's first data pool: a recovery into
an alternate metadata pool needs all of the original's pools.

**Tests.** `test_reassigned_data_pool.py`.
