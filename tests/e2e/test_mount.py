"""`nsrebuild mount` on real Ceph: reads, writes, the fence and the lease, checked through a stock MDS."""

import contextlib
import errno
import mmap
import os
import random
import signal
import stat
import struct
import subprocess
import time

import pytest

from harness import checks, damage
from harness.mount import Mount, is_fuse_accessible, snapshot_directory
from harness.objects import list_inode_objects, read_namespace_versions
from harness.process import wait_until
from harness.tree import ALL_FIELDS, assert_trees_equal, exclude_subtree, select_subtree

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

MIB = 1 << 20
MAX_FILE_SIZE = 100 * MIB
REFERENCE_FIELDS = ("file_type", "mode", "nlink", "size", "content")
ACL_USER = 1234


def encode_acl(user_permissions):
    """The owner has all permissions, ACL_USER has `user_permissions`, and others have none."""
    entries = [(0x01, 7, -1), (0x02, user_permissions, ACL_USER), (0x04, 0, -1), (0x10, 7, -1), (0x20, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


@contextlib.contextmanager
def expect_errno(*expected):
    with pytest.raises(OSError) as raised:
        yield
    assert raised.value.errno in expected


def add_data_pool(cluster):
    cluster.run_monitor_command("osd pool create", pool="second", pg_num=4)
    cluster.run_monitor_command("fs add_data_pool", fs_name=cluster.filesystem_name, pool="second")


def create_varied_tree(filesystem):
    content = random.Random(0).randbytes(9 * MIB + 17)
    layouts = {
        "striped": "stripe_unit=65536 stripe_count=3 object_size=262144",
        "namespace": "pool_namespace=project",
        "pool": "pool=second",
        "plain": "stripe_count=1",
    }
    for name, layout in layouts.items():
        filesystem.make_directories(f"/{name}/sub")
        filesystem.setxattr(f"/{name}", "ceph.dir.layout", layout.encode(), 0)
        filesystem.write_file(f"/{name}/sub/old-name", content)
        filesystem.rename(f"/{name}/sub/old-name", f"/{name}/sub/large")
        filesystem.link(f"/{name}/sub/large", f"/{name}/link")
        filesystem.write_file(f"/{name}/sparse", b"end", offset=13 * MIB)
        filesystem.write_file(f"/{name}/truncated", content[: 5 * MIB])
        for size in (MIB, 1000):
            filesystem.truncate(f"/{name}/truncated", size)
    filesystem.write_file("/plain/regrown", content[: 5 * MIB])
    for size in (MIB, 6 * MIB):  # The write's last object can reach the OSD after the truncation.
        filesystem.truncate("/plain/regrown", size)
    filesystem.make_directories("/split")
    for index in range(300):
        filesystem.write_file(f"/split/file-{index}", str(index).encode())
    filesystem.write_file(os.fsdecode(b"/plain/\xff\n_head"), b"binary name")
    filesystem.symlink("sub/large", "/plain/symlink")
    filesystem.mknod("/plain/fifo", stat.S_IFIFO | 0o600, 0)
    filesystem.setxattr("/plain/sparse", "user.key", b"a\0b", 0)


@pytest.fixture
def varied_cluster(start_cluster):
    """A running filesystem that holds create_varied_tree."""
    cluster = start_cluster(conf={"mds_bal_split_size": 50, "mds_bal_merge_size": 0})
    add_data_pool(cluster)
    with cluster.mount_client() as client:
        client.call_function(create_varied_tree)
        split_inode = client.get_inode("/split")
    cluster.flush_journals()
    assert len(list_inode_objects(cluster, cluster.metadata_pool, split_inode)) > 4
    return cluster


def stop_filesystem(cluster):
    """Returns the tree that a stock client saw."""
    tree = cluster.snapshot_tree()
    cluster.fail_flushed_filesystem()
    return tree


def test_reads_match_a_stock_client(varied_cluster):
    cluster = varied_cluster
    cluster.run_monitor_command(
        "fs set", fs_name="cephfs", var="inline_data", val="true", yes_i_really_really_mean_it=True
    )
    with cluster.mount_client() as client:
        client.write_file("/plain/inline", b"stored in the inode")
        client.rename("/pool/sub", "/plain/moved")  # The hard link's backtrace now has a stale path.
    refusal = cluster.run_nsrebuild("mount", cluster.directory, expected_code=3)
    assert "ceph fs fail" in refusal.stderr
    expected = stop_filesystem(cluster)
    versions = read_namespace_versions(cluster)

    with Mount(cluster) as mount:
        assert (mount / "pool/link").stat().st_ino == expected["/plain/moved/large"].inode
        assert_trees_equal(snapshot_directory(mount.directory), expected, (*ALL_FIELDS, "mtime"))
        with expect_errno(errno.EROFS):
            (mount / "plain/new").touch()
        mount.process.send_signal(signal.SIGTERM)
        assert mount.process.wait(timeout=60) == 0
    assert read_namespace_versions(cluster) == versions

    with Mount(cluster) as mount:
        cluster.replay_journals()
        wait_until(lambda: "normal CephFS client" in mount.read_log(), "the mount notices the MDS")
        with expect_errno(errno.ESTALE):
            os.listdir(mount / "plain")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")
def test_permissions_and_acls_are_enforced_and_inherited(cluster):
    with cluster.mount_client({"client_acl_type": "posix_acl"}) as client:
        client.make_directories("/shared", 0o700)
        client.write_file("/private", b"secret", mode=0o600)
        client.write_file("/granted", b"granted", mode=0o600)
        client.setxattr("/granted", "system.posix_acl_access", encode_acl(4), 0)
        for name in ("access", "default"):
            client.setxattr("/shared", f"system.posix_acl_{name}", encode_acl(7), 0)
        client.write_file("/program", b"trusted")
        client.chmod("/program", 0o4777)
        client.setxattr("/program", "security.capability", struct.pack("<5I", 0x02000000, 1, 0, 0, 0), 0)
        client.chown("/shared", 0, 77)
        client.chmod("/shared", 0o2770)
    cluster.flush_journals()
    cluster.fail_filesystem()
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:

        def is_permitted(user, script):
            command = ["sh", "-c", script]
            return (
                subprocess.run(
                    command, cwd=mount.directory, user=user, group=user, extra_groups=[]
                ).returncode
                == 0
            )

        assert not is_permitted(ACL_USER, "cat private")
        assert is_permitted(ACL_USER, "cat granted")
        assert not is_permitted(ACL_USER, "echo >> granted")
        assert not is_permitted(ACL_USER + 1, "cat granted")
        assert not is_permitted(ACL_USER + 1, "touch shared/denied")
        assert is_permitted(ACL_USER, "mkdir shared/own")
        status = (mount / "shared/own").stat()
        assert (status.st_uid, status.st_gid, stat.S_IMODE(status.st_mode)) == (ACL_USER, 77, 0o2770)
        (mount / "shared/own/inherited").write_text("text")
        assert is_permitted(ACL_USER, "cat shared/own/inherited")
        (mount / "shared/own/inherited").chmod(0o600)
        assert not is_permitted(ACL_USER, "cat shared/own/inherited")
        assert os.listxattr(mount / "program") == ["security.capability"]
        assert is_permitted(ACL_USER, "echo changed >> program")
        assert (stat.S_IMODE((mount / "program").stat().st_mode), os.listxattr(mount / "program")) == (
            0o777,
            [],
        )


def write_at(path, data, offset):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
    try:
        os.pwrite(descriptor, data, offset)
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def change_varied_tree(root):
    content = random.Random(1).randbytes(6 * MIB)
    for name in ("striped", "namespace", "pool", "plain"):
        directory = root / name
        (directory / "new/nested").mkdir(parents=True)
        write_at(directory / "new/nested/file", content, 100)
        (directory / "new/nested/file").rename(directory / "new/nested/renamed")
        (directory / "new").rename(directory / "renamed")
        write_at(directory / "truncated", content, 1000)
        os.truncate(directory / "sub/large", 300_001)
        os.truncate(directory / "sub/large", 7 * MIB)
        write_at(directory / "link", b"through the link", 5 * MIB)
        (directory / "empty").mkdir()
        (directory / "empty").rmdir()
    write_at(root / "plain/regrown", b"amid the hole", 4 * MIB + 100)
    (root / "striped/link").unlink()
    (root / "pool/sub/large").unlink()
    write_at(root / "pool/link", b"after the primary is unlinked", 3)
    (root / "namespace/sub/large").unlink()
    (root / "namespace/link").unlink()
    (root / "plain/link").rename(root / "plain/sparse")
    (root / "plain/sub").chmod(0o750)
    for index in range(40):
        (root / f"split/file-{index}").rename(root / f"split/file-{index + 280}")
        (root / f"split/file-{index + 100}").unlink()
    with (root / "plain/temporary").open("w+b", buffering=0) as temporary:
        (root / "plain/temporary").unlink()
        temporary.write(content)
        os.fsync(temporary.fileno())
        assert os.fstat(temporary.fileno()).st_nlink == 0
        assert os.pread(temporary.fileno(), 2 * len(content), 0) == content
    with (root / "split/file-200").open("r+b") as mapped_file, mmap.mmap(mapped_file.fileno(), 0) as mapping:
        mapping[:] = b"map"
        mapping.flush()


def test_writes_are_served_by_a_stock_mds(varied_cluster, tmp_path):
    cluster = varied_cluster
    cluster.run_monitor_command("fs set", fs_name="cephfs", var="max_file_size", val=str(MAX_FILE_SIZE))
    stop_filesystem(cluster)
    reference = tmp_path / "reference"
    with Mount(cluster, "--read-write") as mount:
        cluster.run_tool("cp", "--archive", mount.directory, reference)
        unsupported_writes = [
            (lambda: (mount / "plain/truncated").rename(mount / "pool/moved"), errno.EXDEV),
            (lambda: (mount / "plain/symlink2").symlink_to("target"), errno.EPERM),
            (lambda: os.link(mount / "plain/truncated", mount / "plain/link2"), errno.EPERM),
            (lambda: os.mkfifo(mount / "plain/fifo2"), errno.EPERM),
            (lambda: os.setxattr(mount / "plain", "user.key", b"value"), errno.EOPNOTSUPP),
            (lambda: os.removexattr(mount / "plain/truncated", "user.key"), errno.EOPNOTSUPP),
        ]
        for operation, _ in [*unsupported_writes, ((mount / "plain/early").touch, None)]:
            with expect_errno(errno.EROFS):
                operation()
        cluster.run_nsrebuild("plan")
        change_varied_tree(reference)
        change_varied_tree(mount.directory)
        os.utime(mount / "plain/truncated", (1_000_000_000, 1_000_000_000))
        for operation, expected_errno in [
            *unsupported_writes,
            (lambda: (mount / "plain/renamed").rmdir(), errno.ENOTEMPTY),
            (lambda: os.truncate(mount / "plain/truncated", MAX_FILE_SIZE + 1), errno.EFBIG),
            (lambda: write_at(mount / "plain/truncated", b"x", MAX_FILE_SIZE), errno.EFBIG),
            (lambda: (mount / ("n" * 256)).touch(), errno.ENAMETOOLONG),
        ]:
            with expect_errno(expected_errno):
                operation()
        written = snapshot_directory(mount.directory)
        assert_trees_equal(written, snapshot_directory(reference), REFERENCE_FIELDS)
        assert "undo" in cluster.run_nsrebuild("undo", "--yes", expected_code=3).stderr
    # The mount was killed, so reopening replays its log.
    cluster.recover_filesystem()
    served = cluster.snapshot_tree()
    assert_trees_equal(served, written)
    assert served["/plain/truncated"].mtime.timestamp() == 1_000_000_000
    with cluster.mount_client() as client:
        client.write_file("/plain/truncated", b"tail", offset=6 * MIB + 1000)
    with cluster.mount_client() as client:
        assert client.read_file("/plain/truncated") == (reference / "plain/truncated").read_bytes() + b"tail"
    cluster.wait_until_purged()
    checks.assert_usable(cluster)


def create_projects(filesystem):
    for project in ("healthy", "urgent", "other", "frozen"):
        filesystem.make_directories(f"/{project}/lost/below")
        for directory in ("", "/lost", "/lost/below"):
            filesystem.write_file(f"/{project}{directory}/file", f"{project}{directory}".encode())
    filesystem.mkdir("/frozen/.snap/snapshot", 0o755)


def test_fence_lifts_per_subtree(cluster):
    with cluster.mount_client() as client:
        client.call_function(create_projects)
    tree = stop_filesystem(cluster)
    damage.delete_dirfrags(cluster, tree["/urgent/lost"].inode, tree["/other/lost"].inode)

    with Mount(cluster, "--read-write") as mount:

        def list_writable():
            writable = set()
            for path in (path for path, entry in tree.items() if entry.is_directory):
                try:
                    (mount / path / "probe").write_text("probe")
                    (mount / path / "probe").unlink()
                    writable.add(path)
                except OSError as error:
                    assert error.errno in (errno.EROFS, errno.EIO), path
            return writable

        assert list_writable() == set()
        cluster.run_nsrebuild("plan")
        expected = {"/", "/urgent", "/other", "/healthy", "/healthy/lost", "/healthy/lost/below"}
        assert list_writable() == expected
        with expect_errno(errno.EIO):
            os.listdir(mount / "urgent/lost")
        cluster.run_nsrebuild("publish", "--subtree", "/urgent", "--yes")
        assert list_writable() == expected | {"/urgent/lost", "/urgent/lost/below"}
        assert (mount / "urgent/lost/file").read_text() == "urgent/lost"
        status = cluster.run_nsrebuild("status").stdout
        fenced = status.split("Fenced against writes:\n")[1].split("\n\n")[0]
        assert "/other/lost" in fenced and "/urgent/lost" not in fenced
        (mount / "urgent/lost/result").write_text("result")
        written = select_subtree(snapshot_directory(mount.directory, "/urgent"), "/urgent")

        cluster.recover_filesystem()
        wait_until(lambda: "normal CephFS client" in mount.read_log(), "the mount notices the reopening")
        assert "normal CephFS client" in mount.read_state()
        with expect_errno(errno.EROFS, errno.ESTALE):
            (mount / "healthy/late").touch()
    cluster.wait_until_purged()
    recovered = checks.assert_usable(cluster)
    assert_trees_equal(select_subtree(recovered, "/urgent"), written)
    assert exclude_subtree(recovered).keys() == tree.keys() | {"/urgent/lost/result"}


def test_open_directory_keeps_its_view_across_a_publication(start_cluster):
    cluster = start_cluster(manager=True)
    names = {f"{index:0200}" for index in range(600)}  # They fill several replies to the kernel.
    with cluster.mount_client() as client:
        client.make_directories("/project")
        for name in names:
            client.write_file(f"/project/{name}", b"content")
    tree = stop_filesystem(cluster)
    lost_names = set(sorted(names)[::50])
    for name in lost_names:
        damage.delete_dentry(cluster, tree["/project"].inode, name)
    lost_path = f"project/{max(lost_names)}"

    with Mount(cluster) as mount, os.scandir(mount / "project") as entries:
        first_name = next(entries).name
        assert not (mount / lost_path).exists()
        cluster.run_nsrebuild("plan")
        cluster.run_nsrebuild("publish", "--subtree", "/project", "--yes")
        assert set(os.listdir(mount / "project")) == names
        assert (mount / lost_path).read_text() == "content"
        assert sorted([first_name, *(entry.name for entry in entries)]) == sorted(names - lost_names)
        assert set(os.listdir(mount / "project")) == names
        wait_until(lambda: os.statvfs(mount.directory).f_bavail > 0, "statfs reports the pool's free space")


@pytest.mark.parametrize("successor", ["mount", "reopening"])
def test_paused_mount_writes_nothing(cluster, successor):
    with cluster.mount_client() as client:
        client.write_file("/file", b"original")
    stop_filesystem(cluster)
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount, contextlib.ExitStack() as stack:
        assert (
            "lease"
            in cluster.run_nsrebuild(
                "mount", cluster.directory, "--read-write", "--ambiguous-clients=ignore", expected_code=3
            ).stderr
        )
        # The writer is another process: a fork would close this one's descriptors on the paused mount.
        script = "f = open('file', 'r+b', 0); f.write(b'too late'); print(flush=True); input(); f.close()"
        writer = subprocess.Popen(
            ["/usr/bin/python3", "-c", script],
            cwd=mount.directory,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        writer.stdout.readline()
        mount.process.send_signal(signal.SIGSTOP)
        # Until every thread has stopped, one could still serve the close.
        os.waitid(os.P_PID, mount.process.pid, os.WSTOPPED)
        writer.stdin.write(b"\n")
        writer.stdin.flush()
        if successor == "mount":
            (stack.enter_context(Mount(cluster, "--read-write")) / "second").write_text("second")
        else:
            cluster.recover_filesystem()
            cluster.flush_journals()
        versions = read_namespace_versions(cluster)
        mount.process.send_signal(signal.SIGCONT)
        assert b"Read-only file system" in writer.communicate(timeout=120)[1]
        with expect_errno(errno.EROFS, errno.ESTALE):
            (mount / "late").mkdir()
        time.sleep(1)
        assert read_namespace_versions(cluster) == versions
    if successor == "mount":
        cluster.recover_filesystem()
    assert checks.assert_usable(cluster)["/file"].content == b"original"
