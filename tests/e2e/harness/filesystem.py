"""The client process: a libcephfs mount that executes the calls that harness.client sends to its stdin."""

import errno
import os
import pickle
import posixpath
import stat
import sys

import cephfs

from harness.tree import make_entry

MAX_XATTR_SIZE = 1 << 16

# Cython records the wrong module for named tuples, so pickle could not find them.
cephfs.StatResult.__module__ = cephfs.__name__


class Filesystem:
    """Offers every method of cephfs.LibCephFS, and the methods below. Paths are str, as from os.fsdecode."""

    def __init__(self, conf_path, filesystem_name, conf):
        self._mount = cephfs.LibCephFS(conffile=conf_path, auth_id=conf.pop("id", None), conf=conf)
        self._mount.mount(conf.get("client_mountpoint", "/").encode(), filesystem_name.encode())

    def __getattr__(self, name):
        method = getattr(self._mount, name)

        def call_method(*arguments, **options):
            try:
                return method(
                    *(os.fsencode(value) if isinstance(value, str) else value for value in arguments),
                    **options,
                )
            except cephfs.OSError as error:
                raise OSError(error.errno, f"{name}{arguments!r:.300}: {os.strerror(error.errno)}") from None

        return call_method

    def make_directories(self, path, mode=0o755):
        """Creates `path` and its missing ancestors. `path` may exist."""
        try:
            self.mkdirs(path, mode)
        except FileExistsError:
            pass

    def write_file(self, path, data=b"", offset=0, mode=0o644):
        """Writes `data` at `offset`, creating the file if necessary. Does not truncate."""
        descriptor = self.open(path, os.O_CREAT | os.O_WRONLY, mode)
        try:
            if data:
                self.write(descriptor, data, offset)
        finally:
            self.close(descriptor)

    def read_file(self, path, offset=0, length=None):
        descriptor = self.open(path, os.O_RDONLY)
        try:
            length = self.fstat(descriptor).st_size - offset if length is None else length
            return self.read(descriptor, offset, length) if length else b""
        finally:
            self.close(descriptor)

    def get_inode(self, path):
        return self.lstat(path).st_ino

    def path_exists(self, path):
        try:
            self.lstat(path)
        except FileNotFoundError:
            return False
        return True

    def list_directory(self, path):
        handle = self.opendir(path)
        try:
            names = [os.fsdecode(entry.d_name) for entry in iter(lambda: self.readdir(handle), None)]
        finally:
            self.closedir(handle)
        return sorted(name for name in names if name not in (".", ".."))

    def walk_tree(self, root="/"):
        """Returns (path, lstat result) for `root` and everything below it, parents first."""
        entries = [(root, self.lstat(root))]
        for path, status in entries:
            if stat.S_ISDIR(status.st_mode):
                children = [posixpath.join(path, name) for name in self.list_directory(path)]
                entries.extend((child, self.lstat(child)) for child in children)
        return entries

    def remove_tree(self, root):
        """Like `rm -r`, and also removes the snapshots of each directory. Keeps "/" itself."""
        entries = self.walk_tree(root)
        for path, status in entries:
            if stat.S_ISDIR(status.st_mode):
                self._remove_snapshots(path)
        for path, status in reversed(entries):
            if not stat.S_ISDIR(status.st_mode):
                self.unlink(path)
            elif path != "/":
                self.rmdir(path)

    def snapshot_tree(self, root="/"):
        """Returns a dictionary from path to harness.tree.Entry. Reads the content of every file."""
        return {path: self._read_entry(path, status) for path, status in self.walk_tree(root)}

    def _remove_snapshots(self, directory):
        snapshot_directory = posixpath.join(directory, ".snap")
        for name in self.list_directory(snapshot_directory):
            try:
                self.rmdir(posixpath.join(snapshot_directory, name))
            except OSError as error:
                # A snapshot of an ancestor is listed with a leading underscore and cannot be removed here.
                if not (name.startswith("_") and error.errno in (errno.EINVAL, errno.ENOENT)):
                    raise

    def _read_entry(self, path, status):
        length, names = self.llistxattr(path)
        xattrs = {
            os.fsdecode(name): self.lgetxattr(path, name, MAX_XATTR_SIZE)
            for name in names[:length].split(b"\0")
            if name
        }
        return make_entry(
            status,
            lambda: self.read_file(path),
            lambda: self.readlink(path, 4097)[: status.st_size],
            xattrs,
            status.st_mtime,
        )


def serve_calls():
    """Each request is (method name or function, arguments, options). Each reply is (result, exception)."""
    replies = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    filesystem = Filesystem(*pickle.load(sys.stdin.buffer))
    while sys.stdin.buffer.peek(1):
        target, arguments, options = pickle.load(sys.stdin.buffer)
        try:
            if isinstance(target, str):
                reply = getattr(filesystem, target)(*arguments, **options), None
            else:
                reply = target(filesystem, *arguments, **options), None
        except Exception as error:
            reply = None, error
        pickle.dump(reply, replies)
        replies.flush()
    # Unmounting would block forever if no MDS is running.
    os._exit(0)


if __name__ == "__main__":
    serve_calls()
