"""The MDS interlock, which a job holds from its first write until it reopens the filesystem or is undone."""

import re

from harness import damage
from harness.process import wait_until

INTERLOCK_KEY = "unfinished recovery: run nsrebuild recover"
JOURNAL_POINTER_NAME = re.compile(r"4[0-9a-f]{2}\.00000000")


def remove_interlock(cluster):
    """Lets an MDS replay in mid-job, as after `reset session` in a job of 0.3.0. Keeps the sessions."""
    pool = cluster.open_pool(cluster.metadata_pool)
    for name in cluster.list_objects(cluster.metadata_pool):
        if name.endswith("_sessionmap"):
            damage.set_omap_value(cluster, name, INTERLOCK_KEY, None)
        elif JOURNAL_POINTER_NAME.fullmatch(name):
            pointer = pool.read(name)
            if pointer.endswith(int(name[:3], 16).to_bytes(8, "little")):
                pool.write_full(name, pointer[:-8] + bytes(8))


def wait_until_mds_is_stopped(cluster):
    """Waits until the interlock has stopped the MDS of rank 0, and fails if a rank becomes active."""

    def is_stopped():
        assert not cluster.get_active_daemons()
        mds_map = cluster.get_mds_map()
        return 0 in mds_map["damaged"] and not mds_map["up"]

    wait_until(is_stopped, "rank 0 is marked damaged")
