# The state pool was unusable in a stretch cluster with one site down (FIELD-5)

**Found by** a tester, a model. `plan` hung, or a later command refused the pool that `plan` had created.

**Cause.** In degraded stretch mode the monitors give a new pool size 2, whatever was requested. The usual rule puts both copies in its
first site, which may be the dead one.

**Fix.** A new stretch pool gets the metadata pool's size before its `min_size` and its application tag.

**Test.** `test_stretch_cluster.py`.
