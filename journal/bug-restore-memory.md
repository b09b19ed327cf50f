# The memory of `restore-attributes` grows with the lost inodes

**Found by** a tester, a model, who measured 224 MiB for 40,000. `bench/client_limits.py lost-inodes` repeats it. **It is open.**

**Cause.** The command holds every lost inode with its log records, its backup record and its change, because it shows the whole plan before it asks.

**Attempt.** A record that few inodes have is now allocated separately, the planner's guesses lost their unused fields, and each decision is freed when its change is made.

Single runs on Ceph 16.2.15, after the loss of the metadata pool:

| Files | `--infer --dry-run`, MiB before and after | `--backup`, MiB before and after | `--backup`, CPU s before and after |
|---|---|---|---|
| 10,000 | 109, 97 | 120, 107 | 3.1, 3.2 |
| 100,000 | 438, 322 | 592, 474 | 28, 35 |

That is still up to 4 KiB for each file, and so a projected 4 GiB for a million. The CPU time is linear.

Passes over ranges of inodes would bound it, but change the results. Inference needs to know, for any entry that it meets, whether that is lost and what an earlier source gives it. A listing is judged as a whole, and may be a pipe. And all names
must be logged before the first one changes. Each of those would need a sorted table in RADOS, which was not built.

**Tests.** `test_memory_of_restore_attributes_is_bounded` is an expected failure.

## One inode's names

They are looked up one at a time. With half of 20,000 and 200,000 names lost (`hard-links`), the command took 88 and 244 MiB, and 3.4 and 57 s of CPU time, in single runs under different loads. All of an inode's new names were logged with one write, which would exceed `osd_max_write_size` at a few hundred thousand. A write now has at most 32,768, and after a kill between
two the rest are `link-uncounted`. That is from reading; no run had more than 100,000.
