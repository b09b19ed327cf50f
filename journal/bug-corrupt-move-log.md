# A corrupt move log lost attributes that the job still had (L4)

**Found by** a reviewer, by reading, and reproduced by a tester; both are models. After one flipped bit in each entry, the
next job gave the inodes in transit to root, with only a warning.

**Cause.** The log was written once, before the publication.

**Fix.** Retiring a job writes it again from the runs that it was made of. A corrupt run there is skipped, because it would
otherwise block every replacement. The first fix missed damage after the retirement, so each command that starts or resumes a later job's
scan now does the same.

**Cost.** One more pass over the changed dentries in each such command. An entry that is damaged together with its run ends in
`attributes-lost`. So does one that is damaged during the later job's scan, until `--restart` plans again.

**Tests.** `test_corrupt_move_log_loses_no_attribute_that_the_plan_has`, which no longer accepts a refusal, and
`test_move_log_that_is_corrupted_after_the_replacement_loses_no_attribute`.
