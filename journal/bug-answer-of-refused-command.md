# A refused `publish` answered the client check

**Found by** a tester, a model, with `test_answer_of_refused_command.py`. The request that was already running then blocklisted an unrelated session.

**Cause.** A command stored its `--ambiguous-clients` before it submitted its request.

**Fix.** While any request is running, a command stores its answer only once its own is accepted.

**Test.** `test_answer_of_refused_command.py`.
