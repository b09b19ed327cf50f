# SIGINT during `--restart` killed the command, or advised a second scan (U1, ENG-8, OPS-10b)

**Found by** CI, and by models as testers of the engine and of the operator's tools.

**Symptom.** SIGINT during the rollback ended the process by the signal, and agents went on writing. Later in the command, the advice
"repeat the command" replaced the paused job.

**Cause.** The retirement ran with worker options that had no stop handler. The advice came from the engine, which knows no options.

**Fix.** The handler is installed before the job is looked up. Once the new job exists, the message says to omit `--restart`.

**Cost.** None.

**Tests.** `test_interruption.py`, `test_sigint_pauses_the_rollback_of_a_replaced_job`.
