# Advised commands lacked the connection options in the summary and in `outcome`

**Found by** a model, by reading.

**Cause.** Only errors, log messages and the text of a request's result passed through `complete_advised_commands`.

**Fix.** The summary, the client lists, and the outcome in `status` and in JSON do too.

**Test.** `test_advised_commands.py`.
