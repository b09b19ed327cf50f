# `status` advised `publish` with a read-only key

**Found by** a tester, a model. In step 6 of the runbook, `status --id nsrebuild-reader` ended with `nsrebuild publish --id nsrebuild-reader`.
That command asked for confirmation, and then exited with 1, where a missing capability should give 3. It changed nothing.

**Cause.** `record_original_options` (`src/cli/advice.cc`) copied `--id` and `--keyring` from a command that only reads to one that writes.
Only the preflight of a new job checked the capabilities.

**Fix.** A query or a mount that names a key sends the preflight's monitor probes, and omits a refused key from the commands that it advises.
`publish` and `undo` probe the state pool before they ask or write. The same probe in `cleanup` was removed again: that command asks
nothing, and the probe refused a key of `test_any_command_finishes_an_interrupted_cleanup`. [A narrower one](bug-cleanup-with-reader-key.md) replaces it.

**Rejected.** Always omitting the key, which breaks the advice on a host that has only the operator's. Probing an OSD, since `status`
must answer while a PG is down.

**Cost.** Up to three monitor commands with invalid arguments for each such process, which the monitors' audit log shows.

**Test.** `test_advice_with_reader_key.py`.
