# A merge of the undo images hid whether they were damaged

**Found by** the engine's tester, a model, by reading, and reproduced on the in-memory store. It takes undo images of system
objects in more overlapping runs than the retiring workers may read at once: about a hundred, from a very long journal.

**Symptom.** If an output of their merge was lost, `--restart` called the intact undo images damaged, and rolled nothing back. If
the undo images were lost, the merge failed, and `--restart` advised `--restart`.

**Cause.** The task that reads the undo images caught every damaged run, and the merge before it caught none.

**Fix.** The driver catches the error of both. Only a sealed run means damaged undo images; the engine recomputes any other.

**Cost.** None.

**Tests.** `MergedUndoImagesTest`.
