# What the fixes since 0.2.0 cost

Measured on real Ceph 16.2.15, on an otherwise idle virtual machine with 32 AMD EPYC cores: 1 million objects, 2 destroyed
journals and 200 lost dirfrags. The two commits took turns, each run had a new cluster, and each result was checked.

    TMPDIR=/dev/shm bench/run_benchmark.py --objects 1000000 --seed 301 --repeats 1 agent

| Commit | `recover`, s | Client CPU, s | OSD CPU, s | Peak memory, MiB | Shuffled, MiB |
|---|---|---|---|---|---|
| 7e626b1 | 12.43, 12.96, 13.19 | 59.4, 58.7, 58.9 | 167.0, 165.6, 164.5 | 432, 440, 440 | 94.2, 94.5, 94.4 |
| c65c046 | 13.41, 12.53, 12.50 | 62.0, 60.5, 60.4 | 173.0, 167.4, 169.3 | 441, 450, 441 | 101.2, 101.2, 101.3 |

The wall times overlap. The medians of the CPU times rose by 2 to 3%, and the shuffled bytes by 7%. Nothing was tuned. The object
class was not measured, and the generated namespace has no snapshots or hard links, for which several fixes add reads.
