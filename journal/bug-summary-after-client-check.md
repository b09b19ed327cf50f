# The stop for the client check hides the summary

**Found by** a tester, a model. After a lost journal, `recover --yes` and the advised `publish` reopened the filesystem, and
neither printed what was lost for good.

**Cause.** With `--yes` the summary follows the request, which ends in an error. `publish` prints none once the repair is written.

**Fix.** `recover --yes` prints the summary, or the JSON document, before it exits with code 5.

**Test.** `test_client_check_stop.py`.
