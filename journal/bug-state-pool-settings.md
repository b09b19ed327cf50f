# Commands changed a shared pool, and failed on a protected one (OPS-14d, FIELD-6)

**Found by** two testers, both models. `verify --state-pool shared` lowered that pool's `min_size` from 2 to 1. With
`osd_pool_default_flag_nosizechange`, every `recover` failed.

**Cause.** Any pool without an application tag counted as one whose creation was interrupted, and got the metadata pool's
`min_size`, also where the monitors refuse that.

**Fix.** Only a pool that the call has created, or whose name starts with `nsrebuild.`, is completed. One with the flag
keeps Ceph's default `min_size`.

**Cost.** After an interrupted creation, a pool with another name has the default `min_size` and no tag.

**Tests.** `test_existing_state_pool_keeps_its_min_size`, `test_recovery_when_new_pools_get_nosizechange`.
