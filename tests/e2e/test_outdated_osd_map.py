"""A command finds a restarted OSD, although its clients are many OSD maps behind."""

import pytest

from harness import damage, faults

EPOCH_COUNT = 4


@pytest.mark.parametrize("is_osd_restarted", [True, False], ids=["restarted", "control"])
def test_command_reaches_a_restarted_osd(start_cluster, is_osd_restarted):
    # The monitor answers each request with one map, where the default allows 40.
    cluster = start_cluster(conf={"osd_map_message_max": 1})
    with cluster.mount_client() as client:
        client.make_directories("/directory")
        client.write_file("/directory/file", b"data")
        inode = client.get_inode("/directory")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inode)
    process = faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["fence"], "plan")

    for index in range(EPOCH_COUNT):
        cluster.run_monitor_command("osd unset" if index % 2 else "osd set", key="noscrub")
    if is_osd_restarted:
        cluster.stop_daemons("osd.0")
        cluster.start_daemons("osd.0")

    assert "did not answer" not in faults.resume_until_exit(process)
