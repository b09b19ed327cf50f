# A user's /lost+found with mode 000 was reused (INPUT-9)

**Found.** By a tester, a model. That user then owned the directory above everyone's lost files.

**Cause.** Permissions of 0 stood for lost attributes, in which case the directory becomes root's.

**Fix.** The planner asks whether the attributes are lost.

**Cost.** None.

**Tests.** `test_lost_found_of_a_user_with_mode_0_is_not_reused`.
