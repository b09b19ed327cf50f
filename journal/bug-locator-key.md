# A foreign object with a locator key made a dirfrag count twice (INPUT-20b)

**Found.** By a tester, a model. An object in the metadata pool had a locator key and a dirfrag's name. Every plan failed its
check.

**Cause.** Both scan paths dropped the key, and then read the object by its name, which reached the real dirfrag a second
time.

**Fix.** A listing marks the name of such an object, so that it is counted as unrecognized and never read.

**Cost.** None.

**Tests.** `test_object_with_a_locator_key_does_not_duplicate_a_dirfrag`.
