# A kept repair's evidence is lost with its job object (open)

**Found by** a tester, a model, who varied the case of `bug-lost-control-of-kept-repair.md`.

**How it shows.** A mount unlinks a file. After `recover --keep-offline`, an outside write makes the job stale, and `plan` keeps its repair.
Its job object is then lost. `recover --restart` puts the file into lost+found/deleted.

**Cause.** `restore_lost_job_objects` (`src/recovery/lost_job_objects.cc`) stops at a job in `Phase::kFinished`, even one that holds evidence.

**Not fixed, and not yet tried.**

**Test.** `test_lost_job_object_of_kept_repair.py`, which is expected to fail except for its control.
