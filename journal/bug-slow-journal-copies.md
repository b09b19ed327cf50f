# A journal on a slow link was read by several copies of its task

**Found** by a model that tested the limits, with `test_limits_journal_copies.py`. Over a link of 40 Mbit/s, `plan` with four threads read a journal of 36 MB more than five times.

**Cause.** The scheduler takes a higher key as progress, and copies an attempt that has had none for 3 s. A journal's task has one key. Each copy then took a share of the link, and was copied in turn.

**Fix.** In a task of one key, each successful read or write raises the reported key, so the protocol and the scheduler are unchanged. A task whose operations hang is still copied.

**Failed attempt.** Explicit calls in the readers of journals left 6.0 passes: the tasks of `plan_system_objects`, which make the journal's undo image, were copied in the same way.
Counting replies alone also left 6.0, because a batch took them all at its end. It now takes them every 400 ms.

**Cost and limit.** Such a task on a slow host is no longer copied to a faster one; [outlines](journal-outlines.md) keep a journal's task short.
If a batch's objects come from many OSDs and share a slow link evenly, they all arrive at its end, and a copy can still start.

**Test:** `test_slow_journal.py`, which was an expected failure.
