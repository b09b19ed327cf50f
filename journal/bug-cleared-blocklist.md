# A former client that had left the blocklist overwrote newer data (I6)

**Found by** a model, in field trials of 0.2.0.

**Symptom.** `plan`; `ceph osd blocklist clear`; `publish`. The old client flushed its cache over a newer write.

**Cause.** Clients were blocklisted once, before the scan.

**Fix.** The precondition check restores the missing entries, and then compares the pools. A refusal would only tell the operator to
run what the job can run itself. A replacement cannot find the clients again if its predecessor has emptied the session maps, so the
lists of earlier jobs count too, back to one that reopened the filesystem. So do the fenced processes of nsrebuild.

**Failed attempt.** The first version stopped at any finished job with another failure id. A recreated MDS map changes that id
although no MDS has run, so the job now records `has_reopened`.

**Cost.** One `osd blocklist ls` per check.

**Tests.** `test_client_that_the_operator_took_off_the_blocklist_overwrites_nothing`, and the blocklist tests of `precondition_test.cc`.
