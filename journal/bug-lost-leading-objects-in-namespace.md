# A file in a RADOS namespace that lost object 0 and one more had no finding

**Found by** a tester, a model, with `test_lost_leading_objects_in_namespace.py`. It was a regression of [a fix](bug-sparse-file-in-namespace.md), and never released.

**How it showed.** 8 MiB of a dense file read as zeros under the verdict "No damage". The loss of object 0 alone was reported.

**Cause.** Any second absent object made object 0 count as a hole.

**Fix.** That exception is deleted. Every absent object 0 in a RADOS namespace is `data-uncertain`, still without a marker, so it fences nothing.

**Cost.** A sparse file that starts with a hole leaves the same evidence, and has that finding too.

**Tests.** That file. In `test_lost_object_in_rados_namespace.py`, the sparse file's directory must accept writes.
