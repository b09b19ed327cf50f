"""A reply of ceph-mgr that arrives after the command's timeout must not crash the process."""

import os
import signal
import subprocess

import pytest

from harness import damage
from test_unsafe_pools import create_tree

MANAGER_COMMAND_TIMEOUT_SECONDS = 30


def test_recovery_survives_a_manager_reply_after_the_timeout(start_cluster):
    # The monitor fails the manager at once if mon_mgr_beacon_grace exceeds the host's uptime.
    cluster = start_cluster(manager=True, conf={"mon_mgr_beacon_grace": 120})
    damage.delete_dirfrags(cluster, create_tree(cluster)["/home"].inode)
    manager_pid = cluster.get_daemon_pid("mgr.0")
    os.kill(manager_pid, signal.SIGSTOP)
    command = cluster.start_nsrebuild("recover", "--yes", "--keep-offline", "--threads", "2")
    with pytest.raises(subprocess.TimeoutExpired):
        command.wait(MANAGER_COMMAND_TIMEOUT_SECONDS + 8)
    os.kill(manager_pid, signal.SIGCONT)
    assert command.wait(180) == 0, command.log_path.read_text()
