# What the fixes since 0.2.0 cost

Measured on real Ceph 16.2.15, on an otherwise idle virtual machine with 32 AMD EPYC cores: 1 million objects, 2 destroyed
journals and 200 lost dirfrags. The two commits took turns, each run had a new cluster, and each result was checked.

    TMPDIR=/dev/shm bench/run_benchmark.py --objects 1000000 --seed 301 --repeats 1 agent

| Commit | `recover`, s | Client CPU, s | OSD CPU, s | Peak memory, MiB | Shuffled, MiB |
|---|---|---|---|---|---|
| 7e626b1 | 12.21, 12.87, 12.55 | 59.0, 58.7, 58.8 | 165.1, 162.7, 161.3 | 444, 436, 439 | 94.5, 94.1, 133.0 |
| 35d21bf | 13.13, 13.69, 12.53 | 62.0, 61.4, 60.3 | 170.8, 168.1, 167.4 | 445, 446, 458 | 101.6, 101.5, 101.3 |

The median wall time rose by 5%, and the ranges overlap. The medians of the CPU times rose by 3 to 4%, and that of the shuffled bytes by 7%.
The 133 MiB of one run is unexplained. Nothing was tuned. The object class was not measured, and the generated namespace has no snapshots or
hard links, for which several fixes add reads.
