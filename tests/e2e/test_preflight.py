"""`nsrebuild preflight` on a filesystem in service. test_progress.py has the preflight of a job."""

import itertools
import re
import shutil
import struct

import pexpect
import pytest
import rados

from harness.faults import EXIT_REFUSED
from harness.objects import format_object_name
from harness.process import NSREBUILD, wait_until

OSD_COUNT = 3
LABEL_VERSION_OFFSET = len("bluestore block device\n") + 37


@pytest.fixture
def cluster(start_cluster):
    """Each OSD has a CRUSH host of its own."""
    cluster = start_cluster(osds=OSD_COUNT, replicas=2, pgs=8, cephx=True, device_access=False)
    for osd in range(OSD_COUNT):
        location = ["root=default", f"host=host{osd}"]
        cluster.run_monitor_command("osd crush set", id=osd, weight=1.0, args=location)
    return cluster


def start_agent(cluster, host, *arguments, reads_devices=False):
    environment = {"NSREBUILD_DISABLE_DEVICE_ACCESS": str(int(not reads_devices))}
    arguments += ("--host", host, "--threads", 2)
    agent = cluster.start_nsrebuild("agent", *arguments, environment=environment)
    wait_until(lambda: "is ready" in agent.log_path.read_text(), "the agent is ready")
    return agent


def write_until_error(filesystem):
    """Runs in a client."""
    for count in itertools.count():
        filesystem.write_file(f"/file{count % 50}", b"%d" % count)
        filesystem.sync_fs()


def read_cluster_state(cluster):
    osd_map = cluster.run_monitor_command("osd dump")
    pool_names = [pool["pool_name"] for pool in osd_map["pools"]]
    namespaces = {
        entry.nspace
        for name in pool_names
        for entry in cluster.open_pool(name, rados.LIBRADOS_ALL_NSPACES).list_objects()
    }
    keys = cluster.run_monitor_command("auth ls")
    return pool_names, osd_map["blocklist"], namespaces, keys, cluster.get_mds_map()["epoch"]


def test_it_changes_nothing_beside_a_writing_client(cluster, tmp_path):
    cluster.run_nsrebuild("create-keys", "--output-directory", tmp_path)
    cluster.run_tool("ceph", "auth", "rm", "client.nsrebuild-mount")
    cluster.run_tool("ceph", "auth", "caps", "client.nsrebuild-reader", "mon", "allow r")
    start_agent(cluster, "host0")
    start_agent(cluster, "host1", "--state-pool", "other")
    writer, observer = cluster.mount_client(), cluster.mount_client()
    writer.start_function(write_until_error)
    wait_until(lambda: observer.path_exists("/file49"), "the client writes")
    state = read_cluster_state(cluster)

    result = cluster.query_nsrebuild("preflight")
    operator_key = ("--id", "nsrebuild", "--keyring", tmp_path / "ceph.client.nsrebuild.keyring")
    text = cluster.run_nsrebuild("preflight", *operator_key).stdout
    weak_key = ("--id", "nsrebuild-backup", "--keyring", tmp_path / "ceph.client.nsrebuild-backup.keyring")
    refusal = cluster.run_nsrebuild("preflight", *weak_key, expected_code=EXIT_REFUSED).stderr
    assert "lacks the capability" in refusal

    assert read_cluster_state(cluster) == state
    for _ in range(2):
        contents = observer.read_file("/file0")
        wait_until(lambda: observer.read_file("/file0") != contents, "the client still writes")
    assert {name: state for name, state in result["keys"].items() if state != "complete"} == {
        "client.nsrebuild-mount": "absent",
        "client.nsrebuild-reader": "incomplete",
    }
    assert [server["agent"] for server in result["servers"]] == ["running", "other-state-pool", "none"]
    assert result["newest_backup"] is None and result["estimated_seconds"] > 0
    for expected in ("4 of 5 are not checked", "on 1 of 3 storage", "none on host2", "readable for 0 of 3"):
        assert expected in text, text


def compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 * (crc & 1))
    return crc


def write_osd_with_newer_label(source, destination):
    for name in ("ceph_fsid", "whoami"):
        shutil.copy(source / name, destination)
    with (source / "block").open("rb") as device:
        block = bytearray(device.read(4096))
    block[LABEL_VERSION_OFFSET] += 1
    end = LABEL_VERSION_OFFSET + 6 + struct.unpack_from("<I", block, LABEL_VERSION_OFFSET + 2)[0]
    struct.pack_into("<I", block, end, compute_crc32c(block[:end]))
    (destination / "block").write_bytes(block)


def slow_down_listings(cluster, osd_name):
    """Each listed object then takes a delayed round trip, which outweighs any load on the other OSDs."""
    with cluster.mount_client() as client:
        client.write_file("/file", b"data")
        inode = client.get_inode("/file")
    for index in range(1, 2000):
        cluster.open_pool(cluster.data_pool).write_full(format_object_name(inode, index), b"")
    for option, value in {
        "osd_max_pgls": 1,
        "osd_debug_inject_dispatch_delay_duration": 0.01,
        "osd_debug_inject_dispatch_delay_probability": 1,
    }.items():
        cluster.run_daemon_command("tell", osd_name, "config", "set", option, value)


def test_it_names_an_unknown_format_and_a_slow_server(cluster, tmp_path):
    write_osd_with_newer_label(cluster.directory / "osd.1", tmp_path)
    start_agent(cluster, "host0", "--osd-directory", tmp_path, reads_devices=True)
    slow_down_listings(cluster, "osd.2")
    text = cluster.run_nsrebuild("preflight").stdout
    assert "readable for 2 of 3" in text and "unknown BlueStore format on host1\n" in text, text
    assert "through librados, which adds about" in text
    assert re.search(r"typical server on host2 \([\d.]+ times\)", text), text
    (command,) = re.findall("for osd in .*", text)

    cluster.fail_filesystem()
    # The job is short, so only its question keeps it running until the hosts are compared.
    job = pexpect.spawn(str(NSREBUILD), ["recover", "--fs", "cephfs"], env=cluster.environment, timeout=120)
    job.expect("typical server on host2")
    job.close(force=True)
    cluster.run_tool("bash", "-ec", command)
    assert cluster.run_monitor_command("osd dump")["osds"][2]["primary_affinity"] == 0
