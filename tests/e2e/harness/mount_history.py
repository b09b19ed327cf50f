"""Records what concurrent readers and writers of mounts see, and checks the record against P5."""

import collections
import dataclasses
import errno
import itertools
import os
import threading
import time

WRITTEN_PREFIX = "written-"
# The kernel returns EIO for a request that the server was copying when it was killed.
DEAD_MOUNT_ERRORS = (errno.ENOTCONN, errno.ECONNABORTED, errno.EIO)


@dataclasses.dataclass
class Directory:
    old_names: object  # A frozenset, or None if listing gives EIO or ENOENT.
    repaired_names: frozenset
    # Set by the test: the start and the end of the commands that make the directory writable.
    earliest_release: float = float("inf")
    latest_release: float = float("inf")


@dataclasses.dataclass(frozen=True)
class Event:
    host: str
    path: str
    start: float
    end: float
    # A listing: "old", "repaired", "mixed" or, if the views are equal, "unchanged". A write: "accepted" or
    # "refused". Either: "interrupted" by a killed mount, or the name of an unexpected errno.
    result: str


class Recorder:
    """`mounts` maps a host name to its current Mount, which the test may replace."""

    def __init__(self, mounts, directories):
        self.mounts = mounts
        self.directories = directories
        self.events = []
        self.synced_files = {}  # From path to (inode, content).
        self._file_numbers = itertools.count()
        self._stop = threading.Event()
        self._threads = []

    def start_thread(self, operation, host, paths):
        def repeat_operation():
            for path in itertools.takewhile(lambda _: not self._stop.wait(0.01), itertools.cycle(paths)):
                self.record_operation(operation, host, path)

        self._threads.append(threading.Thread(target=repeat_operation, daemon=True))
        self._threads[-1].start()

    def stop_threads(self):
        self._stop.set()
        for thread in self._threads:
            thread.join(timeout=120)
            assert not thread.is_alive()

    def record_operation(self, operation, host, path):
        mount = self.mounts[host]
        start = time.monotonic()
        try:
            result = operation(mount, path)
        except OSError as error:
            is_interrupted = mount.is_killed and error.errno in DEAD_MOUNT_ERRORS
            result = "interrupted" if is_interrupted else errno.errorcode[error.errno]
        self.events.append(Event(host, path, start, time.monotonic(), result))
        return result

    def list_directory(self, mount, path):
        directory = self.directories[path]
        try:
            names = os.listdir(mount / path)
        except OSError as error:
            if (
                directory.old_names is None
                and error.errno in (errno.EIO, errno.ENOENT)
                and not mount.is_killed
            ):
                return "old"
            raise
        original_names = frozenset(name for name in names if not name.startswith(WRITTEN_PREFIX))
        if len(set(names)) != len(names):
            return "mixed"
        if original_names == directory.repaired_names:
            return "unchanged" if directory.old_names == directory.repaired_names else "repaired"
        return "old" if frozenset(names) == directory.old_names else "mixed"

    def write_file(self, mount, path):
        file_path = f"{path}/{WRITTEN_PREFIX}{next(self._file_numbers)}"
        content = os.fsencode(file_path)
        try:
            descriptor = os.open(mount / f"{file_path}.tmp", os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o644)
        except OSError as error:
            # The lookup before the creation fails first where the old view has lost the dirfrag.
            directory = self.directories[path]
            is_lost = directory.old_names != directory.repaired_names and error.errno in (
                errno.EIO,
                errno.ENOENT,
            )
            if error.errno == errno.EROFS:
                return "refused"
            if is_lost and not mount.is_killed:
                return "old"
            raise
        try:
            os.write(descriptor, content)
            os.rename(mount / f"{file_path}.tmp", mount / file_path)
            os.fsync(descriptor)
            self.synced_files[file_path] = os.fstat(descriptor).st_ino, content
        finally:
            os.close(descriptor)
        return "accepted"


def find_violations(events, directories):
    """Returns a description of each event that breaks a promise."""
    published_at = collections.defaultdict(lambda: float("inf"))  # When a host first observed a publication.
    # The view switches before the directory's commit, and writes are refused in between.
    committed_at = published_at.copy()
    for event in events:
        if event.result in ("repaired", "accepted"):
            published_at[event.host, event.path] = min(published_at[event.host, event.path], event.end)
        if event.result == "accepted":
            committed_at[event.host, event.path] = min(committed_at[event.host, event.path], event.end)
    violations = []
    for event in events:
        directory = directories[event.path]
        if event.result in ("repaired", "accepted"):
            if event.end < directory.earliest_release:
                violations.append(f"before its publication: {event}")
        elif event.result in ("old", "refused"):
            observed_at = published_at if event.result == "old" else committed_at
            if event.start > min(directory.latest_release, observed_at[event.host, event.path]):
                violations.append(f"after its publication: {event}")
        elif event.result not in ("unchanged", "interrupted"):
            violations.append(f"invalid result: {event}")
    return violations
