"""Old names, open files and working directories across partial publications, with hard links and a snapshot.

Only the intact journal has the last changes. After each step, every reference that still works must lead to
the current state of its inode, each inode must have one primary name, and a write must be refused or kept.
"""

import contextlib
import errno
import itertools
import os

import pytest

from harness import checks
from harness.mount import Mount, is_fuse_accessible

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

# From the stored path of each file to its repaired path.
FILES = {
    "/scratch/log": "/urgent/log",
    "/scratch/run/output/result": "/urgent/run/output/result",
    "/urgent/report": "/outbox/report",
    "/archive/study/data/samples": "/other/study/data/samples",
    "/other/linked": "/other/renamed",
    "/home/notes": "/home/notes",
}
MOVES = [
    ("/scratch/log", "/urgent/log"),
    ("/scratch/run", "/urgent/run"),
    ("/urgent/report", "/outbox/report"),
    ("/archive/study", "/other/study"),
    ("/other/linked", "/other/renamed"),
]
LINK, LINKED_FILE = "/urgent/link", "/other/linked"
SNAPSHOT_PATH = "/archive/.snap/daily/study/data/samples"
STORED_CONTENT, JOURNALED_CONTENT = b"stored\n", b"journaled\n"


def crash_after_moves(cluster):
    with cluster.mount_client() as client:
        client.make_directories("/outbox")
        for path in FILES:
            client.make_directories(os.path.dirname(path))
            client.write_file(path, STORED_CONTENT)
        client.link(LINKED_FILE, LINK)
        client.sync_fs()
        client.mkdir("/archive/.snap/daily", 0o755)
    cluster.flush_journals()
    with cluster.mount_client() as client:
        for source, target in MOVES:
            client.rename(source, target)
        for path in FILES.values():
            client.write_file(path, JOURNALED_CONTENT, offset=len(STORED_CONTENT))
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()


class FileReferences:
    """The ways to one file. Its descriptor and its working directory are opened before the plan."""

    def __init__(self, mount, old_path, stack):
        self.old_path = old_path
        self.content = STORED_CONTENT + JOURNALED_CONTENT
        self._names = {mount / old_path, mount / FILES[old_path]}
        self._file = stack.enter_context(open(mount / old_path, "rb", buffering=0))
        self._directory = os.open((mount / old_path).parent, os.O_RDONLY | os.O_DIRECTORY)
        stack.callback(os.close, self._directory)
        self._paths = [*self._names, f"/proc/self/fd/{self._file.fileno()}"]
        self._paths += [f"/proc/self/fd/{self._directory}/{path.name}" for path in self._names]
        self._paths += [mount / LINK] if old_path == LINKED_FILE else []

    def check_reads(self):
        assert sum(path.exists() for path in self._names) == 1, self.old_path
        for path in self._paths:
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
                assert file.read() == self.content, path
        assert os.pread(self._file.fileno(), 4096, 0) == self.content, self.old_path

    def append_lines(self, lines):
        """Appends by each way, while the others are looked up. Returns whether any append was accepted."""
        initial_content = self.content
        for path, line in zip(self._paths, lines):
            try:
                with open(os.open(path, os.O_WRONLY | os.O_APPEND), "wb", buffering=0) as file:
                    for other_path in self._paths:
                        os.path.exists(other_path)
                    file.write(line)
                    os.fsync(file.fileno())
                self.content += line
            except OSError as error:
                assert error.errno in (errno.EROFS, errno.ENOENT), (path, error)
        return self.content != initial_content


def test_references_stay_correct_across_partial_publications(cluster):
    crash_after_moves(cluster)
    lines = (b"line %d\n" % index for index in itertools.count())
    urgent_files = {"/scratch/log", "/scratch/run/output/result"}
    # A snapshot keeps the other two files read-only: one was in it, and a hard link may be in any.
    steps = [
        (["plan"], set()),
        (["publish", "--subtree", "/urgent"], urgent_files),
        (["publish", "--subtree", "/other"], urgent_files),
        (["publish", "--subtree", "/"], urgent_files | {"/urgent/report", "/home/notes"}),
    ]
    with Mount(cluster, "--read-write") as mount, contextlib.ExitStack() as stack:
        files = [FileReferences(mount, path, stack) for path in FILES]
        for arguments, expected_writable_files in steps:
            cluster.run_nsrebuild(*arguments, "--yes")
            for file in files:
                file.check_reads()
            assert {file.old_path for file in files if file.append_lines(lines)} == expected_writable_files
            for file in files:
                file.check_reads()
    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        for file in files:
            assert client.read_file(FILES[file.old_path]) == file.content, file.old_path
        assert client.read_file(SNAPSHOT_PATH) == STORED_CONTENT
    checks.assert_scrub_clean(cluster)
