# A successor dropped a true `data-uncertain` once another file's object was restored

**Found by** a tester, a model, with `test_partly_restored_pg.py`. It was a regression of [a fix](bug-undone-damage-after-replacement.md), and never released.

**How it showed.** A PG loses object 0 of one file and object 1 of another. After `plan` and a write through the mount, the operator restores the first.
The successor reported no loss, although 4 MiB of the second file read as zeros.

**Cause.** A damaged range was dropped when every lost object 0 was back. That says nothing about later objects.

**Fix.** That part of the earlier fix is undone: a successor inherits each damaged range.

**Cost.** A sparse file in such a PG keeps a false `data-uncertain`. It leaves the same evidence, and a false doubt costs less than unreported zeros. Its test is an expected failure now.

**Test.** That file.
