# Device access also exposes the OSDs' keys and the server's other files

**Found by** a review of the manual's limits, by a model. **It is open.**

**Cause.** The agent finds its OSDs through their data directories, which also hold their keys and belong to the user `ceph`. So it runs as that user, or with `CAP_DAC_READ_SEARCH`.

**Considered, and not built.**

| Option | Why not |
|---|---|
| Hide the other directories from the unit or container | One specification serves all servers, so it must allow every block device, including that of the root filesystem |
| Name each device | Their numbers differ on each server, and change with a replaced disk |
| A privileged helper that passes the open devices to the agent | It would work, but is a second service |

**Tests.** `test_agent_spec.py` runs the commands of both `--device-access` specifications with the user and mounts that they declare, on a regular file as the device. An expected failure there reads an OSD's key.
