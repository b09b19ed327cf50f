"""Snapshots of a directory tree: dictionaries from absolute path to Entry."""

import dataclasses
import hashlib
import stat

LOST_AND_FOUND = "/lost+found"
MAX_INLINE_CONTENT = 1 << 16
ALL_FIELDS = ("inode", "file_type", "mode", "uid", "gid", "nlink", "size", "content", "xattrs")
# What a file's backtrace and data objects determine when its dentry is lost.
DATA_FIELDS = ("inode", "file_type", "size", "content")


@dataclasses.dataclass(frozen=True)
class Entry:
    inode: int
    file_type: int  # stat.S_IFREG, stat.S_IFDIR, ...
    mode: int  # Permission bits.
    uid: int
    gid: int
    nlink: int  # 0 for a directory: clients derive a directory's count from statistics that lag.
    size: int  # 0 for a directory, for the same reason.
    content: bytes  # summarize_content of a file's data, a symlink's target, or a device number.
    xattrs: dict
    mtime: object  # Compared only on request.

    @property
    def is_directory(self):
        return self.file_type == stat.S_IFDIR


def summarize_content(data):
    """Returns `data` itself, or its digest if it is longer than MAX_INLINE_CONTENT."""
    return data if len(data) <= MAX_INLINE_CONTENT else b"sha256:" + hashlib.sha256(data).hexdigest().encode()


def make_entry(status, read_data, read_symlink, xattrs, mtime):
    """`status` is an lstat result. Calls `read_data` for a regular file and `read_symlink` for a symlink."""
    file_type = stat.S_IFMT(status.st_mode)
    if file_type == stat.S_IFREG:
        content = summarize_content(read_data())
    elif file_type == stat.S_IFLNK:
        content = read_symlink()
    else:
        content = str(status.st_rdev).encode()
    is_directory = file_type == stat.S_IFDIR
    return Entry(
        status.st_ino,
        file_type,
        stat.S_IMODE(status.st_mode),
        status.st_uid,
        status.st_gid,
        0 if is_directory else status.st_nlink,
        0 if is_directory else status.st_size,
        content,
        xattrs,
        mtime,
    )


def is_within(path, directory):
    return path == directory or path.startswith(directory.rstrip("/") + "/")


def select_subtree(tree, directory):
    return {path: entry for path, entry in tree.items() if is_within(path, directory)}


def exclude_subtree(tree, directory=LOST_AND_FOUND):
    return {path: entry for path, entry in tree.items() if not is_within(path, directory)}


def find_paths(tree, inode):
    return sorted(path for path, entry in tree.items() if entry.inode == inode)


def list_differences(actual, expected, fields=ALL_FIELDS):
    differences = [
        f"missing: {path!r} ({expected[path].inode:x})" for path in expected.keys() - actual.keys()
    ]
    differences += [
        f"unexpected: {path!r} ({actual[path].inode:x})" for path in actual.keys() - expected.keys()
    ]
    for path in actual.keys() & expected.keys():
        for field in fields:
            actual_value, expected_value = getattr(actual[path], field), getattr(expected[path], field)
            if actual_value != expected_value:
                differences.append(
                    f"{field} of {path!r} ({actual[path].inode:x}): "
                    f"{actual_value!r:.80}, expected {expected_value!r:.80}"
                )
    return sorted(differences)


def assert_no_problems(problems, title):
    assert not problems, f"{title} ({len(problems)}):\n" + "\n".join(problems[:40])


def assert_trees_equal(actual, expected, fields=ALL_FIELDS):
    assert_no_problems(list_differences(actual, expected, fields), "the trees differ")
