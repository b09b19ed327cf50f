# A deleted striped file's data was leaked

**Found by** a tester, a model, with `test_tree_queued_stray_truncation.py`.

**How it showed.** A small striped file in a RADOS namespace was deleted under a snapshot, and its truncation was still queued at the crash. The later purge left object 0.

**Cause.** Any lone object 0 of a striped stray counted as emptied, so the size stayed 0 while the queue was reset.

**Fix.** An emptied object 0 is empty, or reaches beyond the bytes that the MDS zeroes. One that ends within them was not emptied, so the size grows and the MDS repeats the truncation.

**Not built.** Reading the queue's truncation items, which would also decide a sparse file whose only object reaches further.

**Cost.** None.

**Test.** `test_queued_stray_truncation.py`.
