# Simulating sequences of commands

**Problem.** The first simulation ran one `recover` and compared it with a fault-free run. It passed 10,000 seeds,
while a paused coordinator could zero fsynced data and a replaced job lost attributes. It never ran the mount, `undo`,
`--restart` or `cleanup`.

**Options for the oracle.** A fault-free run of the same sequence does not exist: faults decide which commands are
refused and which writes are acknowledged. The generator's ground truth has no links, xattrs or contents, and cannot
follow writes. So the oracle is a POSIX tree that only users' operations change. A small MDS produces the damaged
objects from the same operations. The damage always leaves evidence of each path, so the model needs no decision rule.

**Unknown outcomes.** The model keeps every possible tree. Not touching a file again after an interrupted operation
would be simpler, but would miss a replayed truncation that cuts a later write.

**What it found.** Before the fixes, 576 of 9,500 seeds failed. They included all five known faults, and these:

- A mount's data write timed out, the unmount released the lease, and the write arrived after reopening.
- An outside write to another key of a dirfrag left an unlink half done, so the inode had two primary dentries.
- A journaled rename replaced a hard link, and a lost rename moved the file on. The link returned.
- A promoted hard link had a lower version than an earlier unlink of its name, so a replacing job sent it to lost+found.
- `recover` named `undo` as the next step, and `undo` failed on an outside write.
- The mount's recursive search by backtrace overflowed a fiber's stack.

**Sensitivity.** Most fault draws select a class of writes, such as those of file data. Even so, the late replay of a
truncation and the `cleanup` during a rollback were each seen in one of those 9,500 seeds. Sequences are now longer,
and `cleanup` is likelier during a rollback. The late truncation is still the rarest: the 500 seeds of the unit tests
may miss it, so it has a scripted test. Three quarters of the mount's operations are refused.

**Where the model was wrong.**

- It compared a directory with the current statistics of its fnodes. An MDS compares the accounted ones.
- It expected a symlink without a dentry to become a file, although an earlier recovery had written its `symlink` xattr.
- It required an interrupted truncation to be atomic even after an MDS had started. Completing it then could cut
  acknowledged data, and the truncation was never acknowledged. The model now accepts a partial one in that case only.
