# Rehearsing the run on 1,000 hosts

## The questions

A run on 1,000 hosts can be paid for once, and lasts at most 50 minutes. One machine cannot answer these:

1. Does `bench/hosts/full_run.py` finish unattended with the stand-in's load per host, also when a host is destroyed
   in each step? How long does each step take?
2. Where does the recovery's time go when each host has one core, which its OSD, its agent and its network share?
3. With production's layout and disks of 150 IOPS and 150 MiB/s, does the device scan reach half of the bandwidth, and how long
   does the whole recovery take on that path and through librados?

## The limit

`time_table.py` counts the least CPU time that a phase's work needs without a network, and divides it by the cores of the storage hosts.
The unit costs were measured on one machine with 32 Xeon cores and Ceph 16.2.15.

| Phase | Work | CPU time |
|---|---|---|
| `scan` | Each object and dentry | 4.1 µs |
| `resolve`, `connect` | Each inode | 4.7 µs each: 16 s for 1.7 million inodes, in equal halves |
| `plan` | One read of each changed object | 70 µs in the agent, and 100 µs in the OSD |
| `publish` | One write of each changed object | 70 µs in the agent, and 190 µs in each replica's OSD |

The other phases have no limit, since a recovery could do without their work.
