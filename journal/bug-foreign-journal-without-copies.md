# Another filesystem's journal was replayed after a dirfrag's loss, or if it had no layout

**Found by** a tester, a model, with `test_foreign_journal_with_lost_dirfrags.py`. [The first fix](bug-journal-of-other-filesystem.md) needed a foreign pool and a stored inode with another btime.

**How it showed.** With the dentries lost, the data of `/alice/file` became `/bob/file`. A journal that changes only directories has no pool at all.

**Fix.** A journal that names no data pool is also refused in two more cases.

| Sign | The filesystem's own history that comes nearest, and stays accepted |
|---|---|
| A file's layout names another pool, and a data pool has data and its own backtrace with that number | The file's pool was removed. The first pool then has only its backtrace, in an empty object |
| No layout; an inode is newer than the stored one, and has another btime and another name | A client renamed it and set its btime. The rename's event asks for a backtrace until it is stored. If a journal is lost, the sign does not count |

**A regression,** found by a tester, a model, with `test_journal_after_pool_copy.py`. Data alone was the first sign, which refused the own journal after a data pool was copied to a new id. The backtraces in such a copy name the
former pool. Data without a backtrace is the same in both histories, and decides nothing. A replaced job rewrites those backtraces (`test_successor_after_pool_copy.py`), so one inode with its stored btime now outweighs every sign.

**Undecidable** without a layout and without another name.

1. A client set the btime and the owner of `/project`.
2. Another filesystem has `/project` with the same number, and its journal has a `chown` of it.

Each leaves one journaled directory with a higher version, another btime and another owner. The first is an undamaged crash, which must be replayed.

**Cost.** Two comparisons for each journaled inode, and no read.

**Tests.** That test, which was an expected failure, and `other_filesystem_journal_test.cc`, which has each sign beside its nearest history. Two of its older cases now empty the file's first object, as a removed pool does.
