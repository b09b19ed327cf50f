"""A running `nsrebuild mount`, and snapshots of a tree through system calls."""

import datetime
import functools
import os
import tempfile
from pathlib import Path

from harness.process import run_program, wait_until
from harness.tree import make_entry


def is_fuse_accessible():
    return os.access("/dev/fuse", os.R_OK | os.W_OK)


def is_mounted(directory):
    """Reads the mount table, because a paused or killed FUSE server does not answer stat."""
    return f" {directory} " in Path("/proc/self/mounts").read_text()


def unmount_directory(directory):
    if is_mounted(directory):
        run_program("fusermount3", "-u", "-z", directory)


@functools.cache
def accepts_client_answer(program_path):
    """The mounts of earlier releases do not."""
    return "--ambiguous-clients" in run_program(program_path, "mount", "--help").stdout


class Mount:
    """`mount / "a/b"` is a path inside it. As a context manager it kills the process and unmounts."""

    def __init__(self, cluster, *arguments, client_answer="ignore"):
        """A writing mount gets `client_answer`, unless that is None."""
        if client_answer and "--read-write" in arguments and accepts_client_answer(cluster.program_path):
            arguments += (f"--ambiguous-clients={client_answer}",)
        self.is_killed = False
        self.directory = Path(tempfile.mkdtemp(prefix="mount-", dir=cluster.directory))
        self.process = cluster.start_nsrebuild("mount", self.directory, *arguments)
        wait_until(lambda: is_mounted(self.directory) or self.process.poll() is not None, "the mount starts")
        assert self.process.poll() is None, self.read_log()

    def __enter__(self):
        return self

    def __exit__(self, exception_type, exception, traceback):
        self.kill_process()
        unmount_directory(self.directory)

    def __truediv__(self, path):
        return self.directory / path.lstrip("/")

    def kill_process(self):
        self.is_killed = True
        self.process.kill()
        self.process.wait()

    def read_log(self):
        return self.process.log_path.read_text()

    def read_state(self):
        return os.getxattr(self.directory, "user.nsrebuild.state").decode()


def read_entry(path):
    status = path.lstat()
    names = os.listxattr(path, follow_symlinks=False)
    xattrs = {name: os.getxattr(path, name, follow_symlinks=False) for name in names}
    mtime = datetime.datetime.fromtimestamp(int(status.st_mtime))
    return make_entry(status, path.read_bytes, lambda: os.readlink(bytes(path)), xattrs, mtime)


def snapshot_directory(directory, root="/"):
    """Like Cluster.snapshot_tree, for a tree that is mounted on `directory`."""
    tree = {}
    paths = [root]
    for path in paths:
        local_path = directory / path.lstrip("/")
        tree[path] = read_entry(local_path)
        if tree[path].is_directory:
            paths.extend(os.path.join(path, name) for name in os.listdir(local_path))
    return tree
