# The loss of a journal's newest object does not stop the reopening

**Found by** a tester, a model, in the review of 6a63ad3. `recover --yes` reported `journal-damaged`, listed a connected client as ambiguous,
and reopened. That client then wrote its cache over newer data. The commit before it stopped with exit code 5.

**Cause.** If the lazily saved `write_pos` precedes the lost object, the last surviving entry is cut at an object's end, as by a crash.
Since 6a63ad3 such a tail no longer counts as lost session records, even with an ambiguous session.

**Fix.** A journal that ends inside an entry stops the job for the client check. A crash between two object writes and the loss of the
second object leave the same bytes, and only the stop is safe in both.

**Cost.** One needless stop after such a crash.

**Test.** `test_unnoticed_session_loss.py`.
