# A kept repair's evidence is lost with its job object

**Found by** a tester, a model, who varied the case of `bug-lost-control-of-kept-repair.md`.

**How it shows.** A mount unlinks a file. After `recover --keep-offline`, an outside write makes the job stale, and `plan` keeps its repair.
Its job object is then lost. `recover --restart` puts the file into lost+found/deleted.

**Cause.** `restore_lost_job_objects` (`src/recovery/lost_job_objects.cc`) stops at a job in `Phase::kFinished`, even one that holds evidence.

**Fix.** Each search for lost objects and corrupt records stops only at a job that has ended the incident, like the search for evidence.

**Test.** `test_lost_job_object_of_kept_repair.py`.
