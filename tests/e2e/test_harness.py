"""The lab cluster and the stock-MDS checks, without nsrebuild: the checks pass and can fail."""

import os
import stat
import struct

import pytest

from harness import checks, damage
from harness.objects import FIRST_USER_INODE
from harness.process import NSREBUILD_LAB, run_program
from harness.tree import assert_trees_equal


def create_mixed_tree(filesystem, root):
    filesystem.make_directories(f"{root}/sub")
    filesystem.write_file(f"{root}/sub/file", root.encode())
    filesystem.write_file(root + os.fsdecode(b"/sparse\xff\n"), b"end", offset=5 << 20)
    filesystem.link(f"{root}/sub/file", f"{root}/link")
    filesystem.symlink("sub/file", f"{root}/symlink")
    filesystem.mknod(f"{root}/fifo", stat.S_IFIFO | 0o600, 0)
    filesystem.chown(f"{root}/sub", 1000, 2000)
    filesystem.setxattr(f"{root}/sub", "user.key", b"a\0b", 0)


def test_checks_pass_after_journal_replay(start_cluster):
    cluster = start_cluster(ranks=3)
    client = cluster.mount_client()
    for rank in range(3):
        client.call_function(create_mixed_tree, f"/r{rank}")
        cluster.pin_directory(client, f"/r{rank}", rank)
    client.rename("/r1/sub", "/r2/moved")
    client.sync_fs()
    expected = client.snapshot_tree()
    assert expected["/r0/symlink"].content == b"sub/file"
    assert expected["/r0/link"].nlink == 2
    assert expected["/r2/moved"].xattrs == {"user.key": b"a\0b"}
    cluster.crash_mds_daemons()
    cluster.save_checkpoint()
    for _ in range(2):
        cluster.restore_checkpoint()
        cluster.replay_journals()
        assert_trees_equal(checks.assert_usable(cluster, recover_again=False), expected)


@pytest.mark.parametrize("fault", ["backtrace", "statistics", "stray", "inode_table"])
def test_checks_detect_damage_on_any_rank(start_cluster, fault):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/pinned/directory")
        cluster.pin_directory(client, "/pinned", 1)
        for name in "ab":
            client.write_file(f"/pinned/directory/{name}", b"data")
        # A removed directory remains a stray for as long as a snapshot contains it.
        client.mkdir("/pinned/removed", 0o755)
        stray_inode = client.get_inode("/pinned/removed")
        client.mkdir("/pinned/.snap/snapshot", 0o755)
        client.rmdir("/pinned/removed")
        tree = client.snapshot_tree()
    cluster.flush_journals()
    checks.assert_scrub_clean(cluster)
    cluster.flush_journals()
    cluster.fail_filesystem()
    if fault == "backtrace":
        damage.corrupt_backtrace(cluster, tree["/pinned/directory/a"].inode)
    elif fault == "statistics":
        damage.delete_dentry(cluster, tree["/pinned/directory"].inode, "a")
    elif fault == "stray":
        for stray_directory in range(0x60A, 0x614):
            damage.delete_dentry(cluster, stray_directory, f"{stray_inode:x}")
    else:
        cluster.open_pool(cluster.metadata_pool).write(
            "mds1_inotable", struct.pack("<QQ", 2 * FIRST_USER_INODE, 10), 18
        )
    cluster.replay_journals()
    with pytest.raises(AssertionError, match="logged problems|are free"):
        checks.assert_usable(cluster, recover_again=False)


def test_lab_refuses_a_foreign_directory(tmp_path):
    (tmp_path / "unrelated").touch()
    assert "neither empty nor a lab" in run_program(NSREBUILD_LAB, "start", tmp_path, expected_code=3).stderr
    assert "not a lab" in run_program(NSREBUILD_LAB, "stop", tmp_path, "--delete", expected_code=3).stderr
    assert os.listdir(tmp_path) == ["unrelated"]
