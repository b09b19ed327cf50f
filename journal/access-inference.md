# Inferring access after the repair

## Problem

In a trial on 158,605 file names, `--infer-owners` left 1,109 closed to their owners after one incident, and 18,613 after
another that had lost `/home` and two projects' attributes. It refuses hard-linked files and any directory with two users. The goal is 99%,
unless that gives anybody another user's file.

## Options

| Rule | Why not |
|---|---|
| Apply every hint | It gave a project to one member, and left 10,590 files closed |
| Inherit the parent's owner and mode | It fitted 1,179 of 1,187 names in the trial, but opens each 0600 note and 0700 directory in a project |
| A file belongs to the owner of its group-writable directory | Any member may have created it. With one dirfrag in 200 lost, such files are an estimated 0.5% or less, so 99% does not need them |
| A directory with several users of one group goes to that group | A private home with one directory from a colleague looks the same |
| The same, if its subdirectories are setgid | So does a member's 2700 directory within a project |
| A home is private because its siblings are | It is a guess on which other guesses would rest |

So the group rule also needs a parent that only root can write: root has made that directory, and has made it setgid for the group.
It gets the sticky bit, because 2770 would let members replace each other's entries, and nothing shows that they could.
`/home` itself has no one group, and gets 0711 if every entry is closed by its own mode.

A hard-linked file goes to the home's owner only if a walk finds all of its names there. The primary dentry is not enough: after
an unlink, the MDS moves it to any remaining name.

## Users can change the evidence

The command runs hours after reopening. With current paths, a user could rename a lost file into their home and receive it. So
ancestors are the inode numbers in the plan. The first version still read their modes from the MDS, so a user who ran `chmod 700`
on `/scratch/alice` after the repair received every lost file in it.

| Option | Result |
|---|---|
| Trust an ancestor whose ctime predates the job | Sound, but a new entry sets the ctime too, so one login closes all lost files of a home. Kept for jobs without the record |
| Keep the planner's directory rows | A row for each directory of the filesystem, until `cleanup` |
| Record the ancestors' owners and modes with each lost inode | Chosen: one record per `attributes-lost`, and no decision depends on it |

An unlink can likewise remove the one name outside a private directory. A rule that refused every file with a new ctime failed the test in
which users rename files during the command, so the record also says whether the file had one name.

## Results

Measured on real Ceph 16.2.15. No account gained the right to read, write or replace any file.

| Site and damage | Closed to their owners after `--infer` |
|---|---|
| `test_restore_site.py`: two journals, `/projects`, and 5 of about 570 dirfrags, twice the trial's rate | 10 of 2,379 |
| The same, and `/home` | 29 of 2,339, which **misses** 99% |
| The last two with 3 dirfrags | 5 of 2,388, and 23 of 2,348 |

The test's damage was once lowered to 3 dirfrags after that miss. It has 5 again, and requires that only the files described next stay closed.

All that remain are the files of lost dirfrags outside a private directory, or in a home whose own mode is lost. So the share
follows the share of lost dirfrags, and no rule that is safe lowers it.

## Measured cost

Memory grows with the number of lost inodes, not with the namespace or the listing. `--infer` reads the subtree of each lost
directory until it finds a second owner, and a private directory until it has found the names of its lost hard-linked files.
One thread reads each.

These are measured on real Ceph 16.2.15, on a 32-core host with a load average of 35 to 130. The site has 4 ranks and 158,821
file names, and has lost two journals and 1 dirfrag in 200, including `/projects`.

| Case | Result |
|---|---|
| `bench/restore_attributes.py --files 6000 --loop-files 300 --rounds 2` | 2,260 and 3,100 inodes/s: 24 and 36 times a shell loop of `chown` and `chmod` on ceph-fuse, and twice a loop on libcephfs |
| The site, `--infer` | 387 names (0.24%) stay closed to their owners. With `/home` and `/volumes/k8s` lost too, 2,055 (1.3%), which **misses** the goal of 1% |
| The site, `--backup latest` | 10 and 38 names stay closed |
| Time on the site | 4.7 and 4.8 s with `--backup`, and 7.9 s with `--infer`, for 7,737 lost inodes. Most are in lost+found, and are only inspected |
