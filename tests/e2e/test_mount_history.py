"""P5 under load: readers and writers on two mounts, while publishers and mounts are paused and killed."""

import collections
import contextlib
import errno
import os
import signal
import time

import pytest

from harness import checks, damage
from harness.mount import Mount, is_fuse_accessible
from harness.mount_history import Directory, Recorder, find_violations
from harness.objects import format_object_name, list_inode_objects, read_object_versions, read_omap
from harness.process import wait_until
from harness.tree import assert_no_problems, is_within

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

LARGE_DIRECTORY_SIZE = 100_000
SLOW_PUBLISHER = ("--max-ops", 20)


def list_tree(mount):
    """Returns the names in each directory, and each directory's subdirectories."""
    names, subdirectories = {}, {}
    for local_path, directory_names, file_names in os.walk(mount.directory):
        path = local_path.removeprefix(str(mount.directory)) or "/"
        names[path] = frozenset(directory_names + file_names)
        subdirectories[path] = [os.path.join(path, name) for name in sorted(directory_names)]
    return names, subdirectories


def list_fragments(cluster, inode):
    objects = list_inode_objects(cluster, cluster.metadata_pool, inode)
    return [name for name in objects if name != format_object_name(inode)]


def read_old_names(mount, path):
    try:
        return frozenset(os.listdir(mount / path))
    except OSError as error:
        assert error.errno == errno.EIO
        return None


def damage_large_directory(cluster, fragments):
    """Changes every fragment, so that a listing with only some of them repaired is in neither view."""
    damage.delete_objects(cluster, fragments[:1])
    for fragment in fragments[1:]:
        for key in list(read_omap(cluster.open_pool(cluster.metadata_pool), fragment))[::500]:
            damage.set_omap_value(cluster, fragment, key, None)


@contextlib.contextmanager
def release_directories(directories):
    """Encloses the commands that make `directories` writable."""
    for directory in directories:
        directory.earliest_release = time.monotonic()
    yield
    for directory in directories:
        directory.latest_release = time.monotonic()


def wait_for_calls(recorder):
    """Returns once each host has started and finished a call on each of the directories."""
    start = time.monotonic()
    wait_until(
        lambda: len({(event.host, event.path) for event in recorder.events if event.start > start})
        == len(recorder.mounts) * len(recorder.directories),
        "each directory is accessed",
    )


def pause_process(process, seconds):
    process.send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    process.send_signal(signal.SIGCONT)


class Mounts(dict):
    """The current mount of each host. A killed one stays mounted, so that calls on it fail."""

    def __init__(self, cluster):
        super().__init__()
        self._cluster = cluster
        self.exit_stack = contextlib.ExitStack()

    def restart_mount(self, host):
        if host in self:
            self[host].kill_process()
        arguments = ["--read-write"] if host == "writer" else []
        self[host] = self.exit_stack.enter_context(Mount(self._cluster, *arguments))


def publish_with_faults(cluster, recorder, path, fragments):
    """Pauses one publisher and kills the next, each between two writes to `fragments`."""

    def start_publisher_and_signal(signal_number):
        versions = read_object_versions(cluster, cluster.metadata_pool, fragments[1:])
        process = cluster.start_nsrebuild("publish", "--subtree", path, "--yes", *SLOW_PUBLISHER)
        wait_until(
            lambda: read_object_versions(cluster, cluster.metadata_pool, fragments[1:]) != versions,
            "the publisher writes a fragment",
            interval=0,
        )
        process.send_signal(signal_number)
        wait_for_calls(recorder)
        return process

    paused_publisher = start_publisher_and_signal(signal.SIGSTOP)
    assert recorder.record_operation(recorder.list_directory, "reader", path) == "old"
    recorder.mounts.restart_mount("writer")
    start_publisher_and_signal(signal.SIGKILL)
    recorder.mounts.restart_mount("reader")
    recorder.mounts["reader"].process.send_signal(signal.SIGSTOP)
    paused_publisher.send_signal(signal.SIGCONT)
    exit_code = paused_publisher.wait(timeout=200)
    recorder.mounts["reader"].process.send_signal(signal.SIGCONT)
    assert exit_code == 0, paused_publisher.log_path.read_text()


def create_damaged_tree(cluster):
    """Returns the directories to access by path; the large one's path and fragments; the lost one's path."""
    cluster.run_lab(
        "generate",
        *("--files", 135_000, "--largest-directory", LARGE_DIRECTORY_SIZE),
        *("--objects-per-file", 1, "--directory-percent", 1, "--chain-depth", 5),
    )
    with Mount(cluster) as mount:
        names, subdirectories = list_tree(mount)
        large = max(names, key=lambda path: len(names[path]))
        unrelated = [
            path for path in sorted(names) if not is_within(path, large) and not is_within(large, path)
        ]
        lost = next(path for path in unrelated if subdirectories[path])
        fragments = list_fragments(cluster, (mount / large).stat().st_ino)
        lost_inode = (mount / lost).stat().st_ino
    assert len(names[large]) >= LARGE_DIRECTORY_SIZE and len(fragments) > 4
    damage_large_directory(cluster, fragments)
    damage.delete_dirfrags(cluster, lost_inode)
    healthy = next(path for path in reversed(unrelated) if not is_within(path, lost))
    paths = {large, os.path.dirname(large), lost, os.path.dirname(lost), subdirectories[lost][0], healthy}
    with Mount(cluster) as mount:
        directories = {path: Directory(read_old_names(mount, path), names[path]) for path in paths}
    return directories, large, fragments, lost


def test_no_mixed_view_and_no_misplaced_write(start_cluster):
    cluster = start_cluster(osds=2)
    directories, large, fragments, lost = create_damaged_tree(cluster)
    below_lost = [directory for path, directory in directories.items() if is_within(path, lost)]
    healthy = [
        directory for directory in directories.values() if directory.old_names == directory.repaired_names
    ]
    assert len(healthy) + len(below_lost) + 1 == len(directories)

    mounts = Mounts(cluster)
    recorder = Recorder(mounts, directories)
    try:
        for host in ("reader", "writer"):
            mounts.restart_mount(host)
            recorder.start_thread(recorder.list_directory, host, [large])
            recorder.start_thread(recorder.list_directory, host, directories.keys() - {large})
        for paths in (sorted(directories), sorted(directories, reverse=True)):
            recorder.start_thread(recorder.write_file, "writer", paths)
        wait_for_calls(recorder)
        with release_directories(healthy):
            cluster.run_nsrebuild("plan")
        wait_for_calls(recorder)
        with release_directories([directories[large]]):
            publish_with_faults(cluster, recorder, large, fragments)
        wait_for_calls(recorder)
        with release_directories(below_lost):
            publisher = cluster.start_nsrebuild("publish", "--subtree", lost, "--yes")
            pause_process(mounts["writer"].process, 1)
            assert publisher.wait(timeout=200) == 0
        mounts.restart_mount("writer")
        wait_until(
            lambda: {event.path for event in recorder.events if event.result == "accepted"}
            == directories.keys(),
            "each directory accepts a write",
        )
        wait_for_calls(recorder)
        events = list(recorder.events)
        cluster.recover_filesystem()  # The writers are still running.
    finally:
        for mount in mounts.values():
            mount.kill_process()
        recorder.stop_threads()
        mounts.exit_stack.close()

    assert_no_problems(find_violations(events, directories), "the history breaks P5")
    counts = collections.Counter(event.result for event in events if event.path == large)
    print(
        len(events), "calls; on the large directory:", counts, "; synced files:", len(recorder.synced_files)
    )
    assert all(counts[result] for result in ("old", "repaired", "refused", "accepted")), counts
    with cluster.mount_client() as client:
        for path, (inode, content) in recorder.synced_files.items():
            assert (client.get_inode(path), client.read_file(path)) == (inode, content)
    assert len({inode for inode, _ in recorder.synced_files.values()}) == len(recorder.synced_files)
    checks.assert_scrub_clean(cluster)
    checks.assert_no_inode_reuse(cluster, {})


def test_checker_fails_on_a_publisher_that_is_not_atomic(cluster):
    """The publisher restores the dentries in place, with no plan, and a writer ignores the fence."""
    cluster.run_lab("generate", "--files", 1000, "--largest-directory", 400, "--fragment-size", 100)
    pool = cluster.open_pool(cluster.metadata_pool)
    with Mount(cluster) as mount:
        names, _ = list_tree(mount)
        path = max(names, key=lambda path: len(names[path]))
        fragments = list_fragments(cluster, (mount / path).stat().st_ino)
    dentries = [(fragment, *next(iter(read_omap(pool, fragment).items()))) for fragment in fragments]
    for fragment, key, _ in dentries:
        damage.set_omap_value(cluster, fragment, key, None)

    with Mount(cluster) as mount:
        directories = {path: Directory(read_old_names(mount, path), names[path])}
        recorder = Recorder({"reader": mount}, directories)
        recorder.record_operation(recorder.list_directory, "reader", path)
        assert find_violations(recorder.events, directories) == []
        recorder.record_operation(lambda *_: "accepted", "reader", path)
        with release_directories(directories.values()):
            for dentry in dentries:
                damage.set_omap_value(cluster, *dentry)
                recorder.record_operation(recorder.list_directory, "reader", path)
        recorder.record_operation(recorder.write_file, "reader", path)
    violations = "\n".join(find_violations(recorder.events, directories))
    assert violations.count("result='mixed'") == len(fragments) - 1
    assert "before its publication" in violations and "result='refused'" in violations
