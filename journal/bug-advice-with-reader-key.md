# `status` advises `publish` with a read-only key (open)

**Found by** a tester, a model. In step 6 of the runbook, `status --id nsrebuild-reader` ends with `nsrebuild publish --id nsrebuild-reader`.
That command asks for confirmation, and then exits with 1, where a missing capability should give 3. It changes nothing.

**Cause.** `record_original_options` (`src/cli/advice.cc`) copies `--id` and `--keyring` from a command that only reads to one that writes.

**Not fixed, and not yet tried.**

**Test.** `test_advice_with_reader_key.py`, which is expected to fail except for its control.
