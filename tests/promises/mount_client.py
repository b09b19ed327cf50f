"""A process that reads, and optionally writes, through one mount, and records each call.

It is a process of its own because a fork would block on descriptors that are open on a paused mount.
"""

import argparse
import errno
import itertools
import json
import os
import random
import time
from pathlib import Path

from promises.record import EventLog

WRITTEN_PREFIX = "written-"
CALL_INTERVAL = 0.005
CLOSED_MOUNT_CALL_INTERVAL = 0.2
WRITE_PROBABILITY = 0.5


class MountClient:
    """A target has a `path`, the `changed_names` to look up, and a `renamed_name` for the writer or None."""

    def __init__(self, mount_directory, log, name):
        self._mount_directory = mount_directory
        self._log = log
        self._name = name
        self._random = random.Random(name)
        self._new_names = (f"{WRITTEN_PREFIX}{name}-{index}" for index in itertools.count())
        self._created_names = {}  # By directory inode.

    def record_call(self, operation, target):
        """`operation` adds its arguments and results to `call`. Returns the name of the errno, or None."""
        call = {"client": self._name, "path": target["path"], "start": time.monotonic()}
        try:
            descriptor = os.open(f"{self._mount_directory}{target['path']}", os.O_RDONLY | os.O_DIRECTORY)
            try:
                call["directory"] = os.fstat(descriptor).st_ino
                operation(descriptor, target, call)
            finally:
                os.close(descriptor)
        except OSError as error:
            call["error"] = errno.errorcode[error.errno]
        if call.keys() & {"error", "blob", "name"}:
            self._log.add_event("call", operation=operation.__name__, **call)
        return call.get("error")

    def list_directory(self, descriptor, _, call):
        with os.scandir(descriptor) as entries:
            listing = sorted((entry.name, entry.inode()) for entry in entries)
        call["blob"] = self._log.store_blob(
            [entry for entry in listing if not entry[0].startswith(WRITTEN_PREFIX)]
        )

    def look_up_name(self, descriptor, target, call):
        call["name"] = self._random.choice(target["changed_names"] or ["absent"])
        try:
            call["inode"] = os.stat(call["name"], dir_fd=descriptor, follow_symlinks=False).st_ino
        except FileNotFoundError:
            call["inode"] = None

    def create_file(self, descriptor, _, call):
        """The file's content is its name."""
        name = call["name"] = next(self._new_names)
        file_descriptor = os.open(name, os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o644, dir_fd=descriptor)
        call["is_accepted"] = True
        try:
            call["inode"] = os.fstat(file_descriptor).st_ino
            os.write(file_descriptor, name.encode())
            os.fsync(file_descriptor)
        finally:
            os.close(file_descriptor)
        os.fsync(descriptor)
        self._created_names.setdefault(call["directory"], []).append(name)

    def unlink_file(self, descriptor, _, call):
        if names := self._created_names.get(call["directory"]):
            call["name"] = names.pop(0)
            os.unlink(call["name"], dir_fd=descriptor)
            call["is_accepted"] = True
            os.fsync(descriptor)

    def rename_file(self, descriptor, target, call):
        """Renames a file that existed before the damage, so that a late publisher would restore its name."""
        if target["renamed_name"]:
            call.update(old_name=target["renamed_name"], name=next(self._new_names))
            os.rename(call["old_name"], call["name"], src_dir_fd=descriptor, dst_dir_fd=descriptor)
            call["is_accepted"] = True
            os.fsync(descriptor)

    def run_random_calls(self, targets, is_writer, stop_path):
        reads = [self.list_directory, self.list_directory, self.look_up_name]
        writes = [self.create_file, self.create_file, self.unlink_file, self.rename_file]
        while not stop_path.exists():
            is_write = is_writer and self._random.random() < WRITE_PROBABILITY
            operation = self._random.choice(writes if is_write else reads)
            error = self.record_call(operation, self._random.choice(targets))
            time.sleep(CLOSED_MOUNT_CALL_INTERVAL if error in ("ESTALE", "ENOTCONN") else CALL_INTERVAL)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("round_index", type=int)
    parser.add_argument("mount_directory", type=Path, help="the client ends once MOUNT_DIRECTORY.stop exists")
    parser.add_argument("targets_path", type=Path)
    parser.add_argument("mode", choices=["list-once", "read", "write"])
    arguments = parser.parse_args()
    name = arguments.mount_directory.name
    log = EventLog(arguments.record_directory, name, arguments.round_index)
    client = MountClient(arguments.mount_directory, log, name)
    targets = json.loads(arguments.targets_path.read_text())
    if arguments.mode == "list-once":
        for target in targets:
            client.record_call(client.list_directory, target)
    else:
        stop_path = arguments.mount_directory.with_suffix(".stop")
        client.run_random_calls(targets, arguments.mode == "write", stop_path)


if __name__ == "__main__":
    main()
