"""What the capture scripts and the tests of golden files share: the archives, the pools and the queries."""

import argparse
import tarfile
from pathlib import Path

from harness.cluster import Cluster
from harness.process import E2E_DIRECTORY, wait_until

STATE_POOL = "nsrebuild.cephfs"
BACKUP_POOL = "nsrebuild.cephfs.backups"
FILESYSTEM_POOLS = ("cephfs_metadata", "cephfs_data")
# A job applies only while the MDS map has the failure epoch that it recorded.
FAILURE_OSD_EPOCH = 60


def fail_at_fixed_epoch(cluster):
    """Stops the filesystem with the same MDS map in every cluster."""
    cluster.crash_mds_daemons()

    def advance_epoch():
        dump = cluster.run_monitor_command("osd dump")
        if dump["epoch"] >= FAILURE_OSD_EPOCH - 1:
            return True
        cluster.run_monitor_command("osd unset" if "noout" in dump["flags"] else "osd set", key="noout")
        return False

    wait_until(advance_epoch, f"the OSD map has epoch {FAILURE_OSD_EPOCH - 1}", interval=0)
    cluster.fail_filesystem()
    assert cluster.get_mds_map()["last_failure_osd_epoch"] == FAILURE_OSD_EPOCH


def capture_archive(description, capture_states):
    """Archives the directory that capture_states(cluster, directory) writes, at the command line's path."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("archive", type=Path, help="the .tar.xz file to create; it must not exist")
    archive_path = parser.parse_args().archive
    cluster = Cluster()
    try:
        capture_states(cluster, cluster.directory / "states")
        with tarfile.open(archive_path, "x:xz") as archive:
            archive.add(cluster.directory / "states", arcname=".")
    finally:
        cluster.destroy_cluster()


def extract_archive(cluster, name):
    """Stops the filesystem, and creates an empty state pool. Returns the directory of the archive's files."""
    fail_at_fixed_epoch(cluster)
    cluster.run_monitor_command("osd pool create", pool=STATE_POOL, pg_num=8)
    with tarfile.open(E2E_DIRECTORY.parent / f"data/golden-jobs/{name}.tar.xz") as archive:
        archive.extractall(cluster.directory / name)
    return cluster.directory / name


def export_state(cluster, directory, pools):
    directory.mkdir(parents=True, exist_ok=True)
    for pool in pools:
        cluster.run_tool("rados", "--pool", pool, "export", directory / pool)


def import_state(cluster, directory):
    # A recorded client of the other cluster may have this connection's global id, which a job blocklists.
    cluster.disconnect_rados()
    for pool in FILESYSTEM_POOLS:
        cluster.run_tool("rados", "purge", pool, "--yes-i-really-really-mean-it")
    for path in directory.iterdir():
        if path.name != "answers.json":
            cluster.run_tool("rados", "--pool", path.name, "import", path)


def query_job(cluster, explained_paths):
    return {
        "status": cluster.query_nsrebuild("status"),
        "audit": cluster.read_audit_log(),
        "explain": {path: cluster.query_nsrebuild("explain", path) for path in explained_paths},
    }


def describe_entries(tree):
    """Returns what a backup restores of each entry but the root, as JSON values."""
    return {
        path: {
            "mode": entry.file_type | entry.mode,
            "uid": entry.uid,
            "gid": entry.gid,
            "nlink": entry.nlink,
            "content": entry.content.hex(),
            "xattrs": {name: value.hex() for name, value in entry.xattrs.items()},
        }
        for path, entry in tree.items()
        if path != "/"
    }
