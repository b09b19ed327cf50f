"""SIGINT must pause a command while the metadata pool's primary OSD does not answer and is not marked down.

librados resends a read that a replica refuses to the primary under a new id, which no timeout cancels.
"""

import os
import signal
import time

from harness import damage, faults
from harness.pgs import wait_until_peered
from test_unsafe_pools import create_tree

OSD_COUNT = 3
READ_LEASE_SECONDS = 20  # After it, the replica refuses every read.
OPERATION_TIMEOUT = 30
EXIT_TIMEOUT = 4 * OPERATION_TIMEOUT


def create_state_pool(cluster, excluded_osd):
    osds = [osd for osd in range(OSD_COUNT) if osd != excluded_osd]
    cluster.run_tool("ceph", "osd", "crush", "set-device-class", "state", *osds)
    cluster.run_tool("ceph", "osd", "crush", "rule", "create-replicated", "state", "default", "osd", "state")
    cluster.run_tool("ceph", "osd", "pool", "create", "nsrebuild.cephfs", 2, 2, "replicated", "state")
    cluster.run_tool("ceph", "osd", "pool", "application", "enable", "nsrebuild.cephfs", "nsrebuild")
    wait_until_peered(cluster)


def test_sigint_pauses_the_comparison_of_replicas(start_cluster):
    cluster = start_cluster(osds=OSD_COUNT, replicas=2, pgs=1, device_access=False)
    damage.delete_dirfrags(cluster, create_tree(cluster)["/home"].inode)
    primary = cluster.run_monitor_command("osd map", pool=cluster.metadata_pool, object="any")["acting"][0]
    create_state_pool(cluster, primary)
    cluster.run_monitor_command("osd set", key="nodown")
    command = faults.start_until_logged(cluster, "stage select_replicas accepts", "plan")
    os.kill(cluster.get_daemon_pid(f"osd.{primary}"), signal.SIGSTOP)
    time.sleep(READ_LEASE_SECONDS)
    command.send_signal(signal.SIGCONT)
    time.sleep(2.5 * OPERATION_TIMEOUT)
    command.send_signal(signal.SIGINT)
    assert command.wait(EXIT_TIMEOUT) == faults.EXIT_PAUSED, command.log_path.read_text()[-3000:]
