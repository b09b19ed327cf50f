# When the newest version has a name that is gone

## Leaked objects

A purge drops the pending backtrace write, so after a lost purge queue a deleted file looks like one whose dentry is lost,
and it returned as "repaired". Its dirfrag tells them apart: it is complete, newer, and lacks the name. So the file was
deleted or renamed.

The first rule trusted complete journals: a rename that has left the journal has rewritten the backtrace. The random
workload refuted that. With snapshots, a rename across ranks leaves the old backtrace on a healthy filesystem. So a lost
dirfrag anywhere may hide a rename too, and then the file keeps its path with `possibly-deleted`. A journal that starts with
the stock tool's reset counts as incomplete. Once that event expires, a rename lost in it looks like a leak, and its file
goes to lost+found.

## Renames that only a peer recorded

A rank with a subtree below a renamed directory journals its replica under the new name. The replica had version 24 where
the stored dentry had 30, so the old name won once the leader's journal was lost.

Preferring every peer record would undo later renames. Instead, a record applies only if it starts at the location that
would otherwise win, and no record of the leader survives. The first version took that source from a null dentry in the
event. It passed a unit test built on the same guess and failed on a real MDS, which journals none there. The source is in the
event's rollback record.
