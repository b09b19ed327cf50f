# A mount that was paused while it connected failed some of its calls

**Found by** CI, in one run of `test_no_mixed_view_and_no_misplaced_write` on Ceph 18. A model diagnosed it. The code is the same in 0.4.0.

**How it showed.** The test pauses a mount that has just started. Afterwards it logged "cannot open pool 3: Transport endpoint is not connected" until it ended, and 62 calls broke the test's rules.

**Cause.** If the pause meets the authentication, librados can return 1 from `connect`, and has shut the instance down. Only a negative result counted as a failure, so one instance of the pool was dead.
A script paused 310 connections of librados 16 at random: 2 returned 1, and then gave that error.

**Wrong guess.** The log also said "continuing with one librados instance less", but that instance had been replaced correctly.

**Fix.** Any result but 0 is a failure, and a positive one counts as a timeout. The pool then continues without that instance.

**Cost.** None.

**Test.** `test_unfinished_authentication.py`, in which a preloaded stub returns 1. It fails without the fix.
