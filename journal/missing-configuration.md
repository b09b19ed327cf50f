# No ceph.conf and no monitor address

**Problem.** With neither, librados asks DNS for the SRV records of `ceph-mon`. That uses the resolver's timeouts and retries, not the
5 s of the monitors. So the first command on a host without Ceph's files could hang for as long as DNS did, before it named the cause.

| Option | Verdict |
|---|---|
| A timeout around the lookup | Still not immediate, and the thread in librados cannot be cancelled. |
| Refuse whenever `mon_host` is empty | It breaks a ceph.conf that relies on SRV records or on `[mon.X]` sections. |
| **Refuse if there is also no file** | Chosen. |

**Cost.** A host with SRV records and no file at all must now say `CEPH_ARGS='--mon-dns-srv-name ceph-mon'`. The message names that.

**Tests.** `test_connection_errors.py` counts the queries that reach a DNS server of its own, instead of measuring time.
