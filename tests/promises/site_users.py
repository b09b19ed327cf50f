"""A small site, and a stock client that changes it and records each acknowledged change."""

import itertools
import random
import stat
import time

from promises.attached_cluster import COMMAND_TIMEOUT

SITE_PATH = "/site"
RANK_PATHS = [f"{SITE_PATH}/rank{rank}" for rank in range(2)]
# Each rank has a home directory whose dirfrag will be lost, and one whose dirfrag survives.
LOST_HOMES = [f"{path}/lost" for path in RANK_PATHS]
INTACT_HOMES = [f"{path}/intact" for path in RANK_PATHS]
FILE_COUNT_PER_HOME = 60
# The workload changes these two lost files at fixed steps, and no random change does.
PROBE_PATH = f"{LOST_HOMES[0]}/probe"
RECLAIMED_PATH = f"{LOST_HOMES[1]}/probe"
XATTR_NAME = "user.sample"
MODES = (0o400, 0o600, 0o640, 0o644, 0o660, 0o750, 0o755)
RENAMED_SUFFIX = ".renamed"
CALL_INTERVAL = 0.02


def list_files(homes):
    return [f"{home}/file{index}" for home in homes for index in range(FILE_COUNT_PER_HOME)]


def create_homes(filesystem):
    """Runs in a client."""
    for uid, home in enumerate([*LOST_HOMES, *INTACT_HOMES], start=1001):
        filesystem.make_directories(f"{home}/directory")
        filesystem.symlink("file0", f"{home}/symlink")
        paths = [*list_files([home]), f"{home}/probe", f"{home}/linked", f"{home}/directory/file"]
        for path, mode in zip(paths, itertools.cycle(MODES)):
            filesystem.write_file(path, path.encode(), mode=mode)
            filesystem.setxattr(path, XATTR_NAME, b"initial", 0)
        for path in [*paths, home, f"{home}/directory"]:
            filesystem.chown(path, uid, uid + 1000)
    for lost_home, intact_home in zip(LOST_HOMES, INTACT_HOMES):
        filesystem.link(f"{intact_home}/linked", f"{lost_home}/link")
    filesystem.sync_fs()


def read_site_tree(filesystem):
    """Runs in a client. Returns {path: {field: value}}. A symlink may return with a new inode number."""
    return {
        path: {
            "inode": None if entry.file_type == stat.S_IFLNK else entry.inode,
            **{name: getattr(entry, name) for name in ("file_type", "mode", "uid", "gid", "nlink")},
            "content": entry.content.decode(),
            "xattr": entry.xattrs.get(XATTR_NAME, b"").decode(),
        }
        for path, entry in filesystem.snapshot_tree(SITE_PATH).items()
    }


def change_field(filesystem, path, field, value):
    """Runs in a client, and returns once the change is durable."""
    if field == "uid":
        filesystem.chown(path, value, filesystem.lstat(path).st_gid)
    elif field == "mode":
        filesystem.chmod(path, value)
    elif field == "xattr":
        filesystem.setxattr(path, XATTR_NAME, value.encode(), 0)
    else:
        filesystem.rename(path, value)
    filesystem.sync_fs()


class SiteUser:
    """Its `user_call` events name a file by its initial path. No uid or xattr value is used twice."""

    def __init__(self, cluster, log, seed):
        self._cluster = cluster
        self._log = log
        self._random = random.Random(seed)
        self._values = itertools.count(10_000)
        self._current_paths = {}

    def mount_client(self):
        self.client = self._cluster.mount_client()
        self.client.timeout = COMMAND_TIMEOUT
        return self.client

    def record_change(self, path, field):
        current_path = self._current_paths.get(path, path)
        value = {
            "uid": next(self._values),
            "mode": self._random.choice(MODES),
            "xattr": str(next(self._values)),
            "path": path if current_path != path else path + RENAMED_SUFFIX,
        }[field]
        start = time.monotonic()
        self.client.call_function(change_field, current_path, field, value)
        self._log.add_event("user_call", start=start, path=path, field=field, value=value)
        if field == "path":
            self._current_paths[path] = value

    def run_random_changes(self, changes, stop_event):
        """Each of `changes` is (path, field)."""
        while not stop_event.wait(CALL_INTERVAL):
            self.record_change(*self._random.choice(changes))

    def record_tree(self, label):
        """Reads through a new client, whose cache is empty."""
        with self._cluster.mount_client() as client:
            client.timeout = COMMAND_TIMEOUT
            blob = self._log.store_blob(client.call_function(read_site_tree))
        self._log.add_event("site_tree", label=label, blob=blob)
