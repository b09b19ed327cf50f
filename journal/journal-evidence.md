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
