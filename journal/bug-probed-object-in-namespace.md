# A read hides a lost object 0 in a RADOS namespace

**Found by** a tester, a model, who compared the findings of two recoveries after a loss of data objects.

**How it showed.** The first recovery reported 21 files, and the second only 20. The other file still read as zeros, and nobody had written it.

**Cause.** libcephfs checks its permissions on a pool and namespace by creating object 0 of the first file that it uses there.
`find_incomplete_file` counts an unwritten object as absent only if it can hold the backtrace, which an object in a RADOS namespace cannot.

**Fix.** If the file has a loss marker, an empty object 0 in its namespace counts as absent, unless a truncation has emptied it.

**Cost.** None.

**Test.** `test_probed_object_in_namespace.py`. Its `read` case failed before.
