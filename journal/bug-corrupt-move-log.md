# A corrupt move log lost attributes that the job still had (L4)

**Found by** a reviewer, by reading, and reproduced by a tester; both are models. After one flipped bit in each entry, the
next job gave the inodes in transit to root, with only a warning.

**Cause.** The log was written once, before the publication.

**Fix.** Retiring a job writes it again from the runs that it was made of. A corrupt run there is skipped, because it would
otherwise block every replacement.

**Cost.** One more pass over the changed dentries in a replacement. An entry that is damaged after the retirement, or together
with its run, still ends in `attributes-lost`.

**Tests.** `test_corrupt_move_log_loses_no_attribute_that_the_plan_has`, which no longer accepts a refusal.
