# Device access also exposed the server's other files, and exposes the OSDs' keys

**Found by** a review of the manual's limits, by a model.

**How it showed.** A container of `agent-spec --device-access` could read every file of the user `ceph` below `/var/lib/ceph` or `/var/lib/rook`, which includes a monitor's store
with all keys. The systemd unit had `CAP_DAC_READ_SEARCH`, and so read any file, and the root filesystem's device.

**Cause.** The agent found its OSDs only through their data directories.

**Fix.** A process that finds no such directory reads the labels of the devices in `/dev`, which have the cluster, the OSD and the role. ceph-volume gives those devices, and no other, to
`ceph:ceph`. So the containers mount only `/dev`, and the unit has the group `ceph` instead of the capability. An earlier entry had rejected this, because one specification cannot name the devices of all servers. It
had overlooked that their owner already selects them.

**Cost.** One read of 4 KiB for each device. A server without the group `ceph` needs the container. An OSD on a Rook volume claim whose device has that owner only in its own directory is read through librados.
Neither systemd nor a container engine has run these specifications.

**Tests.** `test_agent_spec.py` runs both containers' commands with their declared user and mounts, on a regular file in a stand-in for `/dev`. `test_device_path.py` uses the unit's group. `OsdDiscoveryTest`.

## Open: the OSD's own key

No grant of a device can withhold it. ceph-volume passes the key to `ceph-osd --mkfs`, which stores it as `osd_key` in the label, so that the data directory can be a tmpfs. The label is the device's first block, and Linux grants only
whole devices. The expected failure in `test_agent_spec.py` makes an OSD in that way, and finds the key in the first 4 KiB.

A device-mapper target without that block would hide it, but it changes every server during an incident, and Ceph 19 keeps further copies of the label. A helper that passes on only decoded records would still run with that access itself.
