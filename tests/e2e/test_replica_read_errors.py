"""The comparison of replicas must neither stop an OSD nor abort nsrebuild."""

import re
import shlex

from harness import damage
from harness.devices import is_osd_running, restart_with_flipped_bit
from harness.faults import EXIT_REFUSED
from harness.pgs import wait_until_peered
from harness.process import wait_until
from test_replica_copies import JOURNAL_OBJECT, locate_object
from test_unsafe_pools import create_tree

BLOCK_SIZE = 4096


def test_checksum_errors_in_the_replicas_of_a_damaged_journal_stop_no_osd(start_cluster):
    cluster = start_cluster(osds=3, replicas=3, pgs=1, device_access=True)
    create_tree(cluster)
    data = damage.make_garbage(4 * BLOCK_SIZE, seed=7)
    cluster.open_pool(cluster.metadata_pool).write_full(JOURNAL_OBJECT, data)
    pg_id, (_, *replicas) = locate_object(cluster, JOURNAL_OBJECT)
    for index, osd in enumerate(replicas, start=1):
        restart_with_flipped_bit(cluster, osd, pg_id, data[index * BLOCK_SIZE : (index + 1) * BLOCK_SIZE])

    command = cluster.start_nsrebuild("recover", "--yes")

    def list_stopped_osds():
        return [osd for osd in replicas if not is_osd_running(cluster, osd)]

    wait_until(lambda: command.poll() is not None or list_stopped_osds(), "the command or an OSD ends", 300)
    assert (command.poll(), list_stopped_osds()) == (0, []), command.log_path.read_text()


def test_primary_temp_is_refused_with_the_command_that_removes_it(start_cluster):
    cluster = start_cluster(osds=3, replicas=3, pgs=1, device_access=False)
    damage.delete_dirfrags(cluster, create_tree(cluster)["/home"].inode)
    pg_id, (_, replica, _) = locate_object(cluster, JOURNAL_OBJECT)
    cluster.run_tool("ceph", "osd", "primary-temp", pg_id, replica)
    wait_until_peered(cluster)
    refusal = cluster.recover_filesystem(expected_code=EXIT_REFUSED).stderr
    cluster.run_tool(*shlex.split(re.search("`(ceph osd .*?)`", refusal)[1]))
    wait_until(lambda: not cluster.run_monitor_command("osd dump")["primary_temp"], "the entry is dropped")
    cluster.recover_filesystem()
