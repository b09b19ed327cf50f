# Inferring owners and layouts, and counting losses

## Problem

With the dirfrags of /home and /projects lost, the summary said "2 attributes-lost" while 501 files became unreachable
for their owners. It recommended `--infer-owners`, which copied the parent's mode: 0700 and 2770 became 0755.

## Owners

| Rule | Why not |
|---|---|
| The most common owner of the entries, and the ancestor's mode | The mode exposes everything below |
| That owner, with mode 0700 | One member gets a shared project, and can reach or remove the others' files |
| All direct entries have one owner | Another user's file may be deeper, or be named by a hard link |
| A file belongs to the owner of a directory that only this owner can write | A finished project is often made read-only, and still holds many users' files |

The rule now is that a directory goes to the user who owns its whole repaired subtree, and a file only to the user who
alone could search one of its ancestors. Modes admit only the owner. The price is that a home with one file of root's, and
the files of a lost dirfrag in a 0750 home, stay root's. One case remains that no evidence reveals: a file that root put
into a user's private directory for somebody else.

A tester, a model, found a second. These histories leave the same objects, backtraces and versions, since only the lost dentry had the uid:

1. Alice creates `/shared/secret` with mode 0600, and Bob renames it to `/bob/secret`.
2. Bob creates `/shared/secret`, and renames it to `/bob/secret`.

Excluding renamed files does not work: the rename rewrites the backtrace, with a version of the new dirfrag. Inferring no
file's owner would remove the option's purpose. So this is its contract: it is off by default, where the file is root's, and each
file that it gives away has `owner-inferred`. `test_access.py` asserts both.

## Reading the subtree

Passing owners and layouts upward from every directory would be exact, but a site whose files are all in a second pool
would walk the ancestors of every directory, damaged or not. Reading downward from each directory with lost attributes
costs in proportion to the damage, and stops at the first counterexample. Owners need the whole subtree, up to a limit.
A layout needs a sample, because a wrong one affects only new files and has a finding to review. The stage does not run
unless `--infer-owners` is given or some file has a layout other than the default. Neither design was timed.

## Counting

Inaccessible files are the repaired recursive statistics of each topmost root-only directory, so nothing is listed. Missing
entries are a fragment's newest surviving count minus its rebuilt entries. The inode's `dirstat` alone would give false
losses without damage, since it lags behind a dirfrag on another rank, so the scan also keeps the journals' fnodes.
A count is as old as its record: an entry that was removed later counts as missing, and one that was created later can
hide a missing one.

## The hint for a shared directory

The hint for a project directory that had been `0:2001 2770` was `1001:2001 0700`: its most common owner. With all such hints of one trial applied,
10,590 files stayed closed to their owners. The hint now has uid 0 if entries belong to several users other than root. A threshold for the majority
was rejected, because one busy member can own nearly everything. So was a hint of mode 2770, which for `/home` would give a common group every home's
name to remove. `--infer-owners` uses the same value, so it now leaves root's the files below such a directory. Test: `ReportedPathTest.Hint*`.
