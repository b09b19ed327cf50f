"""When a precondition does not hold, `recover` exits promptly with the reason and changes nothing."""

import contextlib

import pytest

from harness import damage, objects
from harness.checks import assert_usable
from harness.process import NSREBUILD
from harness.tree import DATA_FIELDS, assert_trees_equal

EXIT_REFUSED = 3
# librados waits 300 s for a monitor by default, and forever for an OSD.
REFUSAL_TIMEOUT = 40
FILESYSTEM_CAPABILITY = "allow rw pool=cephfs_metadata, allow rw pool=cephfs_data"


def read_cluster_state(cluster):
    pool_names = sorted(cluster.connect_rados().list_pools())
    mds_map = cluster.get_mds_map()
    return (
        {name: objects.read_object_versions(cluster, name) for name in pool_names},
        {key: mds_map[key] for key in ("flags", "in", "up", "failed", "damaged")},
        cluster.run_monitor_command("osd dump")["blocklist"].keys(),
    )


@contextlib.contextmanager
def expect_no_change(cluster):
    before = read_cluster_state(cluster)
    yield
    assert read_cluster_state(cluster) == before


def run_refused_recovery(cluster, *arguments):
    """Returns the error message."""
    command_line = [NSREBUILD, "recover", "--yes", *arguments]
    return cluster.run_tool(*command_line, expected_code=EXIT_REFUSED, timeout=REFUSAL_TIMEOUT).stderr


def create_damaged_filesystem(cluster):
    """Returns the tree before the damage."""
    with cluster.mount_client() as client:
        client.make_directories("/directory")
        client.write_file("/directory/file", b"data")
        tree = client.snapshot_tree()
    cluster.flush_journals()
    cluster.fail_filesystem()
    damage.delete_dirfrags(cluster, tree["/directory"].inode)
    return tree


def test_refuses_while_an_mds_holds_a_rank(start_cluster):
    # An idle MDS writes only on its tick.
    cluster = start_cluster(conf={"mds_tick_interval": 600})
    cluster.flush_journals()
    with expect_no_change(cluster):
        assert "ceph fs fail cephfs" in run_refused_recovery(cluster, "--fs", "cephfs")


def test_refuses_an_unknown_filesystem(cluster):
    create_damaged_filesystem(cluster)
    with expect_no_change(cluster):
        message = run_refused_recovery(cluster, "--fs", "misspelled")
    assert "misspelled" in message and "cephfs" in message


def test_refuses_when_no_monitor_answers(cluster):
    create_damaged_filesystem(cluster)
    with expect_no_change(cluster):
        cluster.stop_daemons()
        assert "monitor" in run_refused_recovery(cluster, "--fs", "cephfs")
        cluster.start_daemons("mon", "osd")


@pytest.mark.parametrize(
    "monitor_capability, osd_capability",
    [
        ("allow r", "allow *"),
        ("allow *", "allow r"),
        ("allow *", "allow * pool=cephfs_metadata"),
        ("allow *", "allow r, allow * pool=cephfs_metadata"),
        # These lack only the state pool, which does not exist yet.
        ("allow *", FILESYSTEM_CAPABILITY),
        ("allow rw", FILESYSTEM_CAPABILITY),
    ],
)
def test_refuses_missing_capabilities(start_cluster, monitor_capability, osd_capability):
    cluster = start_cluster(cephx=True)
    create_damaged_filesystem(cluster)
    options = cluster.create_key("limited", monitor_capability, osd_capability)
    with expect_no_change(cluster):
        assert "capabilit" in run_refused_recovery(cluster, "--fs", "cephfs", *options)


@pytest.mark.parametrize("creates_state_pool", [False, True])
def test_recovers_with_sufficient_capabilities(start_cluster, creates_state_pool):
    cluster = start_cluster(cephx=True)
    expected = create_damaged_filesystem(cluster)
    monitor_capability = "allow rw"
    if creates_state_pool:
        monitor_capability += ', allow command "auth get" with entity=client.limited'
    else:
        cluster.run_tool("ceph", "osd", "pool", "create", "nsrebuild.cephfs")
    osd_capability = FILESYSTEM_CAPABILITY + ", allow rw pool=nsrebuild.cephfs"
    cluster.recover_filesystem(*cluster.create_key("limited", monitor_capability, osd_capability))
    assert_trees_equal(assert_usable(cluster), expected, DATA_FIELDS)
