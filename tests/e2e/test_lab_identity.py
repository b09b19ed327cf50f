"""The lab and the harness act on no other cluster that has taken a stopped cluster's monitor port."""

import json

import pytest

from harness.cluster import ForeignClusterError

REFUSED = 3


def get_monitor_address(cluster):
    return json.loads((cluster.directory / "cluster.json").read_text())["monitor_addresses"][0]


def test_stopped_cluster_whose_monitor_port_is_taken(start_cluster):
    cluster, other_cluster = start_cluster(), start_cluster()
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
    cluster.save_checkpoint()
    cluster.stop_daemons()
    address, other_address = map(get_monitor_address, (cluster, other_cluster))
    for path in (cluster.conf_path, cluster.directory / "cluster.json"):
        path.write_text(path.read_text().replace(address, other_address))
    other_osds = other_cluster.run_monitor_command("osd dump")["osds"]

    for action in (cluster.fail_filesystem, cluster.mount_client, cluster.recover_filesystem):
        with pytest.raises(ForeignClusterError):
            action()
    for arguments in (("start", cluster.directory, "--daemon=mds"), ("generate", "--objects", 100)):
        assert "the monitor belongs to cluster" in cluster.run_lab(*arguments, expected_code=REFUSED).stderr

    # The second restore has a monitor map with the first address.
    for _ in range(2):
        cluster.restore_checkpoint()
    assert get_monitor_address(cluster) != other_address
    cluster.replay_journals()
    assert "/file" in cluster.snapshot_tree()
    assert list(other_cluster.snapshot_tree()) == ["/"]
    assert other_cluster.run_monitor_command("osd dump")["osds"] == other_osds
