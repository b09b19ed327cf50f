# Counts of missing entries were stated as exact (J4, J3)

**Found.** By a model that recovered a site of 130,000 files: "866 entries are missing", where 2,012 were. In another run
264 of 886 were in deleted directories, and the lab's damage gave 101 where none was. A file that a lost rename had replaced
was in no total.

**Cause.** Every excess of a count over the entries was a loss. But a rename whose record is lost leaves a deficit at its
source and an uncounted entry at its destination, and a purged directory looks like one that lost its dirfrags.

**Fix.** A deficit is `entries-missing` only if neither the directory's deletion, nor inodes that are now elsewhere, nor all
uncounted entries together can explain it. Otherwise it is `entries-uncertain`. The summary gives the first as a lower
bound, counts the files that may have lost data, and says what a lost journal hides.

**Limit.** Entries that only a lost journal counted leave no trace.

**Cost.** One record per former dentry, if a journal is incomplete. The JSON has two more totals.

**Tests.** `EntryDeficitTest` and `DepartedEntryTest`.

**The promise check** then failed on both releases: it required the severity `lost` for every absent inode, and one now had
`entries-uncertain`, because a lost journal may have deleted it. The check accepts that code only for an absent inode, with severity
`review` and a damaged journal. That first version also accepted a product that called every deficit uncertain. It now requires that no
dirfrag of the directory survives, and three falsified records show that it rejects the rest.
