# Memory and time on skewed filesystems

`bench/skewed_filesystems.py`, measured on real Ceph 16 with one OSD, through librados, with 4 threads and a limit of 128 MiB. Each figure is from one run, on a 32-core host whose load
varied between 100 and 250. Every repair passed its check, and every `undo` restored the metadata pool's data and omaps. Each pair of columns has the two sizes.

```
rebuilt-directory: 70000 and 700000
                  peak MiB           CPU s          operations  exceeded
  recover      142     152    14.8   101.0    205275   2069418
  verify        79     110     3.9    27.1    103836   1035830
  report        59     109     1.6    10.9        60       982  operations
  explain       50      49     0.2     0.1        43       298
  undo          88      89     2.1    12.8     11112    104741
lost-inodes: 100000 and 1000000
                  peak MiB           CPU s          operations  exceeded
  recover      113     134    15.7   137.5    303266   3033474
  verify        76     113     2.9    29.0    100446   1007156
  report        55      89     3.2    36.4    100050   1000350
  explain       62      64     0.2     0.3      1124      1727
  undo          92     157     9.4   157.5    301994   3020721  CPU time
hard-links: 100000 and 1000000
                  peak MiB           CPU s          operations  exceeded
  recover      109     522     1.3     8.4       806     10251  memory, operations
  verify        59      91     0.4     1.8       343      9150  operations
  report        45      46     0.2     0.2        22        22
  explain       43      48     0.2     0.1        25        25
  undo          55      58     0.2     0.2       275       817
removed-links: 6000 and 60000
                  peak MiB           CPU s          operations  exceeded
  recover       94     181     1.9    14.7       793      2810
  verify        55      56     0.3     0.4       140       238
  report        42      51     0.3     1.1        24        34
  explain       70     292     0.4     1.8        27        31  memory
  undo         101     121     0.7     5.3       311      1253
open-file-table: 480000 and 4800000
                  peak MiB           CPU s          operations  exceeded
  recover       78     118     2.9    28.0      1341     10274
  verify        53      54     0.3     0.3       126       124
  report        48      44     0.1     0.2        18        18
  explain       45      45     0.1     0.2        13        13
  undo          78     100     2.7    34.7       924      8529  CPU time
long-journal: 20000 and 200000
                  peak MiB           CPU s          operations  exceeded
  recover      110     131     6.3    58.8     41314    410728
  verify        68      81     1.0     6.1     20204    201072
  report        51      54     0.3     1.7        26        76
  explain       58      60     0.2     0.2        73        89
  undo         116     133     3.0    26.3     60708    605175
```

The bounds are 192 MiB, and a ratio of about 12. These exceed them:

- **Memory.** One task holds [all links of an inode](bug-hard-link-costs.md). `explain` grows with the records of its inode.
- **Operations.** Three ratios start from a few hundred operations or fewer, and end at about one per 100 links or 700 entries. Probably the larger size is the first whose datasets need many reads. No third size confirms that.
- **CPU time.** Two runs of `undo` grew 12.9 and 16.8 times, while their operations grew at most 10 times. An earlier run of the second, with the same code for `undo`, grew 11.4 times. So the load is the likely cause. An idle host would show it.

## One directory of 10 million entries

Measured on the synthetic store, which only plans, with tcmalloc preloaded. One agent had 4 threads and a limit of 256 MiB. Neither run had a mismatch.

```sh
nsrebuild-lab synthetic --agents 1 --threads 1 --memory-limit 128MiB --files 13400000 --objects-per-file 1 \
  --directory-percent 1 --largest-directory 10000000 --lose-metadata-pool --seed 84
```

| Entries | Agent, MiB | Agent's CPU, s | Coordinator, MiB |
|---|---|---|---|
| 1 million | 209 | 66 | 89 |
| 10 million | 247 | 771 | 99 |
