# When a journal entry does not prove that an inode exists

The rule "a readable journal is the strongest source" gives a wrong tree for two histories.

1. **Context.** Each event carries clean copies of its ancestors, some of them replicas. Rank 1 journals a replica
   of a directory; rank 0 then removes it, flushes, purges and trims its journal. Rank 1's idle journal still names
   the directory. So a clean copy gives attributes and a location, but like a descendant's backtrace it does not
   make the inode exist.
2. **Exported subtrees.** Rank 1 creates a file and exports the subtree. Rank 0 deletes the file, flushes and
   trims. Rank 1's journal still has the dirty entry. An MDS discards it on replay through its subtree map, which
   may be among the lost bytes. The dirfrag tells the same: its stored version is at least the entry's, and it lacks
   the name. So an inode or hard link with no evidence other than a journal is dropped in that case. An inode with
   objects is never dropped by this rule, and a corrupt value under the name disables it.

Both are in `tests/unit/planner/journal_and_link_test.cc`.

A deleted file keeps its hard links only if its newest attributes have `nlink` above 0. Otherwise a stale remote
dentry, whose removal was in a lost journal, would bring a deleted file back to the live tree.

## The second rule was too strong, and too weak

Seeds 122 and 1010 of the random workload sent a directory to lost+found with its subtree. In 1010 the directory had
no object; a journal claimed it at version 80 and a descendant's backtrace at 90, both at the same name. Its parent's
dirfrag was newer and lacked the name. Without the journal the directory would have been linked there as the
descendant's ancestor, so more evidence gave a worse tree, against P1.

| Option | Result |
|---|---|
| Never supersede a directory that has a descendant | If the descendant is an obsolete journal entry too, a removed subtree returns to the live tree with no damage at all |
| Supersede only by a dirfrag that has as many keys as its fnode counts | Covers a removed key, also for empty files, which were silently dropped. Misses a directory that was renamed in a lost journal |
| Pass up the tree whether the descendant has stored evidence | Covers the rename. Misses childless entries |

The last two are combined. Writing down the first option's failure showed that the old code had it too: if the
journal held the removed directory only as clean context, an obsolete entry below it made it exist, and nothing
checked it against its parent's dirfrag. It now goes to lost+found.

Seeds 2000 to 2049 then passed, but 150 more found the same kind again, with no damage (seed 3043). An empty
directory was moved, removed with its new parent, and purged. Its old dentry was still stored, and an idle rank's
journal still had the move. Any stored dentry counted as proof of existence, so both directories came back. But a
dentry that a journal has moved the inode away from is obsolete by the planner's own decision, and so is a hard link
that a null dentry cancels. Neither confirms the journal's location now. Such an inode is never dropped: if a
dirfrag refutes the location, it goes to lost+found.

One history stays ambiguous: an inode with no object, renamed in a lost journal to a lost dirfrag, looks exactly
like one that was deleted and purged. It has no data, and is dropped unless an old dentry remains.

## A hard link that only an import event holds

**Found by** a tester, a model, with random histories and damaged dentries.

**How it shows.** A directory with a stored hard link moves to another rank, which journals its entries. The dirfrag is then lost.
`recover` restores the files with their attributes from that event, but not the link, and resets the journal. `link-count` says that
the name cannot be recovered. After a stock replay, the link can be read.

**Cause.** `extract_lump` skips every remote dentry that is not dirty.

**Fix.** Such a link counts as journaled at the import's fnode version, but only if `nlink` has room for all of them, and the inode's number is
not shared. A later dirfrag without the name cancels it.

The first fix dropped the link if `nlink` was lost too, which feature seed 7011 showed. It is now restored then: the inode is root's, so a stale
name gives nobody access.

**Cost.** By reading, a link that was renamed after a second export returns under its earlier name if both dirfrags are lost. That is a
[lost name](../docs/limits.md); before, it had none.

**Tests.** `test_hard_link_in_import_event.py`, whose `clean` case failed before, and `ImportedLinkTest`.
