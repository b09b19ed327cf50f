"""Workloads for the mount and `restore-attributes`. Each checks its answer, and returns a Cost by step."""

import concurrent.futures
import dataclasses
import json
import os
import re
import stat
import time
from pathlib import Path

from harness import damage
from harness.checks import assert_no_mds_damage, assert_scrub_clean
from harness.mount import Mount
from harness.process import wait_until
from harness.restore import COMMAND, create_entries, lose_journal

UID, GID = 1001, 2001
TIMEOUT = 7200


@dataclasses.dataclass
class Cost:
    peak_mebibytes: int = 0
    cpu_seconds: float = 0
    seconds: float = 0
    operation_count: int = 0  # Of all clients of osd.0, in all pools.

    def sample_process(self, process):
        """ru_maxrss would include the memory of the parent before exec."""
        if match := re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{process.pid}/status").read_text()):
            self.peak_mebibytes = int(match[1]) >> 10
        fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
        self.cpu_seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_process(cluster, start_process, finish_process):
    """`finish_process` gets the process and the Cost, which it samples."""

    def read_operation_count():
        return json.loads(cluster.run_daemon_command("tell", "osd.0", "perf", "dump"))["osd"]["op"]

    cost, first_count, start_time = Cost(), read_operation_count(), time.monotonic()
    finish_process(start_process(), cost)
    cost.seconds = round(time.monotonic() - start_time, 1)
    cost.operation_count = read_operation_count() - first_count
    return cost


def measure_command(cluster, *arguments):
    def wait_for_exit(process, cost):
        wait_until(lambda: cost.sample_process(process) or process.poll() is not None, "it exits", TIMEOUT)
        assert process.returncode == 0, process.log_path.read_text()[-4000:]

    return measure_process(cluster, lambda: cluster.start_nsrebuild(*arguments), wait_for_exit)


def measure_mount(cluster, use_mount):
    def finish_mount(mount, cost):
        with mount:
            use_mount(mount)
            cost.sample_process(mount.process)

    return measure_process(cluster, lambda: Mount(cluster, "--read-write"), finish_mount)


def remove_all_entries(mount):
    def remove_files(directory, names):
        for name in names:
            os.unlink(os.path.join(directory, name))

    listings = list(os.walk(mount.directory, topdown=False))
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda listing: remove_files(listing[0], listing[2]), listings))
    for directory, _, _ in listings[:-1]:
        os.rmdir(directory)


def run_removals(cluster, file_count):
    """The mount removes a generated tree."""
    cluster.run_lab("generate", "--files", file_count, timeout=TIMEOUT)
    cluster.run_nsrebuild("recover", "--yes", "--keep-offline", timeout=TIMEOUT)
    cluster.run_nsrebuild("plan", "--restart", timeout=TIMEOUT)
    costs = {"mount": measure_mount(cluster, remove_all_entries)}
    costs["recover"] = measure_command(cluster, "recover", "--yes", "--keep-offline")
    cluster.recover_filesystem()
    assert list(cluster.snapshot_tree()) == ["/"]
    wait_until(
        lambda: not cluster.list_objects(cluster.data_pool), "all files are purged", TIMEOUT, interval=1
    )
    assert_scrub_clean(cluster)
    return costs


def list_ownerships(filesystem):
    """Runs in a client. A repair cannot tell every other type from an empty file."""
    return {
        path: (status.st_uid, status.st_gid, status.st_mode)
        for path, status in filesystem.walk_tree()
        if stat.S_ISREG(status.st_mode) and status.st_size > 0
    }


def read_ownerships(cluster):
    with cluster.mount_client() as client:
        client.timeout = TIMEOUT
        return client.call_function(list_ownerships)


def run_lost_inodes(cluster, file_count):
    """The metadata pool of a generated tree is lost."""
    cluster.run_lab("generate", "--files", file_count, timeout=TIMEOUT)
    cluster.replay_journals()
    expected = read_ownerships(cluster)
    costs = {"backup": measure_command(cluster, "backup")}
    cluster.fail_filesystem()
    damage.delete_objects(cluster, cluster.list_objects(cluster.metadata_pool))
    cluster.recover_filesystem(timeout=TIMEOUT)
    costs["--infer --dry-run"] = measure_command(cluster, COMMAND, "--infer", "--dry-run")
    for step in ("--backup", "--backup again"):
        costs[step] = measure_command(cluster, COMMAND, "--backup", "latest", "--yes", "--format", "json")
    assert read_ownerships(cluster) == expected
    assert_no_mds_damage(cluster)
    return costs


def create_links(filesystem, link_count):
    for index in range(link_count):
        filesystem.link("/kept/file", f"/{('kept', 'lost')[index % 2]}/{index}")


def run_hard_links(cluster, link_count):
    """Half of one inode's names are in a lost directory."""
    with cluster.mount_client() as client:
        client.timeout = TIMEOUT
        client.call_function(
            create_entries, [(path, UID, GID, 0o755) for path in ("/kept/", "/lost/", "/kept/file")]
        )
        client.call_function(create_links, link_count)
        directory_inode = client.get_inode("/lost")
    cluster.flush_journals()
    expected = read_ownerships(cluster)
    costs = {"backup": measure_command(cluster, "backup")}
    lose_journal(cluster, directory_inode)
    for step in ("--backup", "--backup again"):
        costs[step] = measure_command(cluster, COMMAND, "--backup", "latest", "--yes")
    assert read_ownerships(cluster) == expected
    return costs


def run_large_file(cluster, terabyte_count):
    """A sparse file with 10 objects in each terabyte loses its dentry, and the mount then extends it."""
    offsets = range(0, terabyte_count * 10**12, 10**11)
    size = terabyte_count * 10**12
    cluster.run_monitor_command(
        "fs set", fs_name=cluster.filesystem_name, var="max_file_size", val=str(2 * size)
    )
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/lost/", UID, GID, 0o755), ("/lost/file", UID, GID, 0o640)])
        for offset in (*offsets, size - 16):
            client.write_file("/lost/file", b"%16d" % offset, offset)
        directory_inode = client.get_inode("/lost")
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, directory_inode)
    damage.overwrite_journal(cluster, 0)
    costs = {"recover": measure_command(cluster, "recover", "--yes", "--keep-offline")}
    costs["explain"] = measure_command(cluster, "explain", "/lost/file")
    costs["report"] = measure_command(cluster, "report", "--output", cluster.directory / "report.html")
    costs["undo"] = measure_command(cluster, "undo", "--yes")
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", "--subtree", "/lost")

    def append_record(mount):
        with (mount / "lost/file").open("r+b", 0) as file:
            assert file.seek(0, os.SEEK_END) == size
            assert all(os.pread(file.fileno(), 16, offset) == b"%16d" % offset for offset in offsets)
            file.write(b"%16d" % size)
            os.fsync(file.fileno())

    costs["mount"] = measure_mount(cluster, append_record)
    costs["reopening"] = measure_command(cluster, "recover", "--yes")
    costs["--backup"] = measure_command(cluster, COMMAND, "--backup", "latest", "--yes")
    with cluster.mount_client() as client:
        status = client.lstat("/lost/file")
        assert (status.st_uid, status.st_size) == (UID, size + 16)
        for offset in (*offsets, size - 16, size):
            assert client.read_file("/lost/file", offset, 16) == b"%16d" % offset
    return costs
