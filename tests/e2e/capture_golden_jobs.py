"""Captures jobs in this build's stored formats, for test_golden_jobs.py.

The archive has one directory per state of one filesystem, with a `rados export` of each pool:
  damaged   before any job
  repaired  after `recover --keep-offline`
  mounted   after `undo`, a new plan, `publish --subtree` and a write through the mount, which is then killed
The last two also have the state pool, and the answers of the commands in answers.json.
"""

import json
import os

from harness import damage, golden
from harness.mount import Mount

BINARY_NAME = os.fsdecode(b"\xff name")
EXPLAINED_PATHS = ("/published/file", "/fenced/file", "/healthy/renamed")


def create_damaged_filesystem(cluster):
    with cluster.mount_client() as client:
        for directory in ("/published", "/fenced", "/healthy"):
            client.make_directories(directory)
            client.write_file(f"{directory}/file", b"data")
        for path in (f"/fenced/{BINARY_NAME}", "/fenced/no-backtrace", "/healthy/old-name"):
            client.write_file(path, b"data")
        client.chown("/fenced", 1000, 1000)
        client.link("/fenced/file", "/healthy/link")
        client.mkdir("/healthy/.snap/snapshot", 0o755)
        tree = client.snapshot_tree()
    cluster.flush_journals()
    client = cluster.mount_client()
    client.rename("/healthy/old-name", "/healthy/renamed")
    client.sync_fs()
    golden.fail_at_fixed_epoch(cluster)
    damage.delete_dirfrags(cluster, tree["/published"].inode, tree["/fenced"].inode)
    damage.delete_backtrace(cluster, tree["/fenced/no-backtrace"].inode)
    damage.corrupt_dentry(cluster, tree["/healthy"].inode, "file")
    damage.overwrite_object(cluster, damage.list_journal_objects(cluster, 0)[0])


def save_state(cluster, directory, has_job=True):
    directory.mkdir(parents=True)
    if has_job:
        answers = golden.query_job(cluster, EXPLAINED_PATHS)
        (directory / "answers.json").write_text(json.dumps(answers, indent=1))
    golden.export_state(cluster, directory, golden.FILESYSTEM_POOLS + (golden.STATE_POOL,) * has_job)


def capture_states(cluster, directory):
    create_damaged_filesystem(cluster)
    save_state(cluster, directory / "damaged", has_job=False)
    cluster.recover_filesystem("--keep-offline")
    save_state(cluster, directory / "repaired")
    cluster.run_nsrebuild("undo")
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/published")
    with Mount(cluster, "--read-write") as mount:
        (mount / "published/new").write_bytes(b"new")
    save_state(cluster, directory / "mounted")


if __name__ == "__main__":
    golden.capture_archive(__doc__, capture_states)
