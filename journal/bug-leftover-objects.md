# The objects of a discarded file changed the inode that reused its number

**Found by** a tester, a model, with `test_tree_leftover_objects.py`.

An MDS answers a creation before it journals it. If both it and the client crash, replay frees the number and the data objects stay. Ceph serves the next inode with that
number correctly.

## An intact file grew into another user's data

**How it showed.** After the loss of any journal, Bob's file of 4 bytes had 4,096, with the rest of Alice's private file. The only finding was `size-grown`.

**Cause.** Any incomplete journal made every size provisional.

**Fix.** A closed file with no newer backtrace keeps its size in two more cases:

- A [complete journal covers it](journal-authority.md).
- An MDS was the last writer of object 0, which has bytes beyond the size. The MDS journals a client's permission to write before it grants it, so a backtrace that
  follows an unrecorded append has a higher version than the dentry.

Two kinds of evidence suggest foreign bytes and prove nothing: a deep scrub has hidden that last writer, or an object's mtime precedes the file's btime, which may be a wrong clock. The file
then grows and becomes root's, with `inode-reused`, so no byte is lost and nobody gains access.

**Wrong guess.** The tester proposed never to grow from an object that is older than the btime. A client with a slow clock would lose its append. We also first took every
daemon for an MDS, as the rule for complete journals does, which would have lost each append that was scrubbed between the crash and the recovery.

**A regression,** found by a tester, a model, with `test_append_before_tagged_scrub.py`. `tag path` makes an MDS the last writer without a backtrace, so the first version cut off
a synced append. An object with a `scrub_tag` now counts as scrubbed.

**Cost.** One more read of object 0 for each closed file that has grown within it. An ordinary append that a deep scrub has followed makes its file root's; the finding has the
former owner and mode. If an MDS's backtrace write is delayed past a client's whole open and append, the append is `data-unreferenced`; this was not seen.

**A remainder,** found by the [widened workload](wide-workload.md), seed 461020. A client had written object 0 last, the record had that write, and the file's own journal was lost. The file grew into the earlier
file's bytes, for its owner. No object was written after the recorded ctime, which shows that nothing was appended, unless by a client with a slow clock. So it grows and becomes root's. The comparison is in nanoseconds,
since an ordinary append often follows within the same second. It costs one read of the dentry for each file that has grown within that second.

**Undecidable.** If the lost journal has a later write or rename of the file, foreign bytes look like an append.

## A second recovery gave the owner those bytes

**Found by** the widened workload, seed 463000, in its check that a second recovery changes nothing. Nothing was damaged.

**How it showed.** Such a file was renamed just before a crash. The first recovery kept its size. A later one grew it into the earlier file's bytes, with `size-grown`.

**Cause.** The first recovery rewrote the backtrace. That keeps the mtime of the MDS's earlier backtrace write, and makes a client the last writer. The next job took that for an append that a reset had discarded.

**Fix.** If the backtrace has the inode's version and the object's mtime precedes the ctime, the last write was that of the backtrace, and the size stays. A later `chmod` raises the version, and then
leaves the same evidence as an append, a reset and a `chmod`. So the rule above now applies with complete journals too: the file grows, and becomes root's.

**Cost.** A discarded append that a later change of the ctime follows is restored for root, not for its owner. The finding has the owner and mode.

**Tests.** `test_second_recovery_gives_the_owner_no_leftover_bytes`, and the first three cases of `LostGrowthTest`. The first of those now gives the backtrace a lower version, as a real `chmod` does.

**A regression and a remainder,** found by a tester, a model, with `test_append_in_second_of_rename.py` and `test_leftover_after_mount_rename.py`. The first version compared rounded seconds, and so dropped an append in the second of a rename.
The comparison is now exact. The mount writes a backtrace just after it has set the ctime, so its own mtime counts too, within a minute. An append that a killed mount had not recorded in that minute is then `data-unreferenced`.

## An empty file of another pool got those bytes

**Found by** the widened workload, seed 465055, where a RADOS namespace happened to make the file root's. **Cause.** After a journal loss, an empty file's layout follows any data with its number. The leftover object was in the first pool,
and the MDS's copy of the backtrace had given it a later mtime. A lost change of the layout back to that pool differs only in the last writer.

**Fix.** If that object's backtrace names the recorded pool and an MDS is known to have written it last, the layout stays. If the writer is not known, the file follows the data and becomes root's, with `data-uncertain`. **Cost.** No read. **Test.** `test_empty_file_of_another_pool_gives_its_owner_no_leftover_bytes`.

The same tester showed with `test_leftover_in_other_pool.py` that the loss of an unrelated rank's journal was enough. The layout of a file that a complete journal covers now stays.

## A directory became a file with another user's data

**How it showed.** A new directory got the number, and its parent's dirfrag was lost. It returned as a regular file with Alice's bytes, and its children went to lost+found.

**Cause.** Without attributes, any data outweighed a directory's dirfrag and backtrace.

**Fix.** Against a dirfrag, data counts only with a file's backtrace. The objects are `data-unreferenced`, as when the directory's dentry survives.

**Rejected.** Splitting the two, as for two dentries: the directory would get a new number for the sake of a file that Ceph had discarded.

**Cost.** None.

**A remainder,** found by seeds 461014 and 461020. If the directory's own dirfrag was lost too, the data still decided. Now data without a backtrace yields to any evidence of a directory. A corrupt ancestor number that
names a nameless file would make its data `data-unreferenced`; that needs two faults at one number.

**Tests.** `test_leftover_objects.py`, the first eight cases of `JournalAuthorityTest`, and `DirectoryThatOnlyBacktracesNameOutweighsNamelessData`.
