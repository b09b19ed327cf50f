# A former data pool of another filesystem prevents every recovery (open)

**Found by** a tester, a model, who ran the commands that messages print. An empty directory kept its layout after
`ceph fs rm_data_pool`, and the pool went to a second filesystem. `recover` exited with 3 and advised
`ceph osd pool application rm` and `ceph fs add_data_pool`. After those, the second filesystem's clients got EPERM in the
pool, and `recover` refused the pool as shared. Detaching it again brought back the first refusal.

After a lost monitor store, with the second filesystem not yet recreated, nothing refused the pool. `recover` renamed intact
files after the second filesystem's backtraces, linked that filesystem's files, and rewrote their backtraces. Emptying
lost+found then purged their data.

**Cause.** `list_detached_pools` includes the data pools of other filesystems, and `find_detached_pool` counts a
directory's layout, although a directory has no object in that pool.

**Not fixed, and not yet tried.**

**Tests.** `test_reassigned_data_pool.py`, which is expected to fail. Its controls delete the pool.
