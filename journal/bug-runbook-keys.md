# The runbook emptied the keyrings of another filesystem's recovery (OPS-8)

**Found by** a tester, a model, who ran step 2 for a second filesystem.

**Cause.** `ceph auth get-or-create -o` truncates the file, and then fails if the key has other capabilities.

**Fix.** The step adds its capabilities to those of an existing key, and writes the file last. Key names with the
filesystem in them would have changed every command and the agent's unit.

**Cost.** During two recoveries, the keys reach both filesystems.

**Tests.** `test_keys_for_a_second_filesystem_keep_those_of_the_first`.
