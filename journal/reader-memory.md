# The readers' memory on a server with many OSDs

## The problem

Beside a reader, the tasks of a scan use at most 45% of the memory limit, and its cursors 5 MiB per thread. So the first design gave the
readers a quarter of the limit, and at least 64 MiB each: four at once by default. It was measured on compacted OSDs. A running OSD has up to 1 GiB
of WAL, and then 8 OSDs replayed theirs about 100 times: a scan of 2 million objects read 50 GB and took 89 s, more than through librados.

| Cause | Change |
|---|---|
| Eight OSDs shared four slots, and each eviction repeats a replay | By default each OSD has a reader of 320 MiB, in addition to the limit |
| A reader of 64 MiB needs several passes over its WAL | The same |
| A reader ended after one idle second, while all threads waited for another OSD | The readers end together |
| The scheduler ordered the PGs by OSD only for agents | Also for the requesting process |

Sorting the tasks by OSD in the driver would leave 20 of 24 disks idle on the librados path. So the scheduler does it, and only for
hosts that have access: the threads form one group for each reader.
