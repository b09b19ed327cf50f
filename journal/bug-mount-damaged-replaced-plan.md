# Lost runs of a replaced job give EIO for published directories in the mount

**Found by** a tester, a model, who removed each of a replaced job's 60 runs in turn. Two of them caused EIO.

**Steps.** `plan`, write through the mount, `plan --restart`, and remove the first job's runs. A directory that the first job had not published
gives EIO, also after another `--restart` and `publish --subtree /`. Before the new plan, so do hard links in healthy directories, or all
paths. `recover` still succeeds.

**Cause,** by reading. Only the retirement checks that a plan is readable. `ViewResolver::get_view` reads the replaced plans before it has
confirmed that the directory is still unpublished. Since [an earlier fix](bug-mount-hard-link-during-replacement.md),
`ViewResolver::list_other_backtraces` reads them for every hard link before a plan.

**Fix.** The records of a replaced plan's damaged run read as absent, and the mount logs that once. Confirming the publication first
would have left a published subtree unreachable below an unpublished ancestor.

**Cost.** An old view then shows the stored objects, which may include a part of the replaced job's repairs. That was already so for a plan
that is damaged before its retirement.

**Test.** `test_mount_damaged_replaced_plan.py`. All cases but the control fail without the fix.
