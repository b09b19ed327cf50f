# `$cluster` and `$host` did not expand as in Ceph's tools

**Found by** a tester, a model, with `test_operator_conf_metavariables.py`. `create-keys --conf second.conf` replaced the default cluster's keyrings, and a keyring path with either variable was not found.

**Cause.** Ceph's tools take the cluster's name from that of the configuration file, and nsrebuild only from `--cluster`. The session label replaces the host name that librados would use.

**Fix.** The name comes from the first configuration file that exists, and the option `host` gets the real short host name.

**Cost.** With `--conf NAME.conf`, the default keyring is now `NAME.client.ID.keyring`, as for `rados`.

**Test.** `test_conf_metavariables.py`.
