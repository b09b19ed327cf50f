# `latest` depended on a clock and on the job counter

**Found by** a tester, a model, with `test_access_clock.py` and `test_access_lost_counter.py`. One backup from a clock an hour ahead beat all later ones, and
`--keep 1` deleted the new one. After a lost counter, a backup from before the job was refused as "after job 1".

**Cause.** Ids were start times, and a job's number is reused once its counter is lost.

**Fix.** An id is the start time, raised above every id in the pool. A plain sequence number would restart with a lost pool, and an imported backup would
then beat newer ones. The manifest also has the start times of the existing jobs, which identify them. If the numbers put a backup after a job that it does not know, the times decide.

**Cost.** After such a backup, ids are ahead of the time until the clock reaches them.

**Tests.** `test_backup_order.py`.
