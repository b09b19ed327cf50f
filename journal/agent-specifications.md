# Starting agents under cephadm and Rook

**Problem.** Current sites run Ceph in containers, and the runbook started agents only with `clush`, a Debian package and systemd.

**Sources.** cephadm's page "Custom Container Service"; `cephadmlib/daemons/custom.py` (ceph/ceph 17714889); `service_spec.py` and the
`cephadm` script of 16.2.15, which was read and not run; the API models of Kubernetes' Python client 22.6. Rook's dashes in CRUSH host
names show in rook/rook#1135 and #16173. The label `app=rook-ceph-osd` is from memory. Rook's source was not read.

| Decision | Chosen | Rejected |
|---|---|---|
| Syntax | JSON, which both tools read as YAML | A YAML library for two documents; a text template, which needs its own quoting |
| The key under cephadm | In the service's `files`, which get mode 0600 | `ceph orch client-keyring set` keeps it out of `orch ls --export`. But it is a second command to start and to stop, and it also takes over the hosts' `/etc/ceph/ceph.conf` |
| The monitors | `config generate-minimal-conf`, for both formats | Rook's ConfigMap follows a monitor's failover, but needs a script to parse it. The runbook stops Rook's operator anyway |
| cephadm's hosts | All, or a label | The CRUSH hosts: cephadm may know them by other names, and then refuses the service |
| Kubernetes' nodes | A DaemonSet with an affinity to OSD pods | All nodes, which puts the key on compute nodes. The price is pending pods there |
| Resources | No requests or limits, so that the agent is killed before an OSD | A memory limit: the planner can exceed `--memory-limit` |

**From cephadm's source.** A custom container does not get the host's network, so the arguments ask for it. `uid` and `gid` only own the
files, so the user is a further argument. The value of a volume mount goes to `-v` unchanged, which is how `:ro,z` gets there; the page does not promise
that. `args` go to the container engine, and the agent's arguments are `extra_entrypoint_args`.

**Checking the key first.** An agent with another filesystem's key fails on each of hundreds of hosts, in logs that nobody follows.
So the command refuses unless the key has every grant of its role.

**Tests.** `test_agent_spec.py` takes the commands from the runbook. No container engine runs on the test machines, so
`harness/container.py` makes the read-only root, the volume, the user and the empty capability set with `unshare` and `setpriv`. It does not
cover scheduling, seccomp, SELinux, the pod network, an image, or the agent as process 1.
