"""The MDS interlock, which a job holds from its first write until it reopens the filesystem or is undone."""

from harness import damage
from harness.process import wait_until

INTERLOCK_KEY = "unfinished recovery: run nsrebuild recover"


def remove_interlock(cluster):
    """Lets an MDS start in mid-job, as `cephfs-table-tool reset session` would, but keeps the sessions."""
    for name in cluster.list_objects(cluster.metadata_pool):
        if name.endswith("_sessionmap"):
            damage.set_omap_value(cluster, name, INTERLOCK_KEY, None)


def wait_until_mds_is_stopped(cluster):
    """Waits until the interlock has stopped the MDS of rank 0, and fails if a rank becomes active."""

    def is_stopped():
        assert not cluster.get_active_daemons()
        mds_map = cluster.get_mds_map()
        return 0 in mds_map["damaged"] and not mds_map["up"]

    wait_until(is_stopped, "rank 0 is marked damaged")
