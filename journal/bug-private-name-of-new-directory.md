# A group's page had a name from before a new directory was shared

**Found by** a tester, a model, with `test_report_new_directory.py`.

**How it showed.** `mkdir -m 700`, a file's creation and deletion, and `chmod 770`, all since the last flush. `report --split-by group` gave the group the deleted name.

**Cause.** A change of access was noticed only between the stored dentry and the newest copy. The scan also keeps only the newest of a journal's consecutive copies.

**Fix.** The scan keeps a directory's copy if the next one has another owner, mode or xattr version. Any two journaled copies with different access count as a change.

**Rejected.** Taking each directory without a stored dentry for changed. Its group would then get no former name at all.

**Cost.** One more record for each such change in a journal.

**Test.** `test_report_new_directory.py`.
