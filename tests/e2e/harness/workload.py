"""A seeded random workload that runs in a client process.

Names come from small sets, so that they are reused and renames overwrite. Directories are named d<number> and
everything else f<number>. The roots /r<rank> are pinned to their ranks and never move.
"""

import errno
import random
import stat

from harness.tree import is_within

DIRECTORY_NAME_COUNT = 4
FILE_NAME_COUNT = 60
# Makes directories of this workload's size split and merge.
FRAGMENTING_CONF = {
    "mds_bal_split_size": 12,
    "mds_bal_merge_size": 4,
    "mds_bal_split_bits": 1,
    "mds_bal_fragment_interval": 1,
}
# Makes the ranks trim their journals, and so store dirfrags, while this workload's requests are in flight.
TRIMMING_CONF = {"mds_log_events_per_segment": 16, "mds_log_max_segments": 8, "mds_tick_interval": 0.1}
# The results of choosing operands at random, such as creating a directory that exists.
EXPECTED_ERRORS = {errno.ENOENT, errno.EEXIST}


class Workload:
    def __init__(self, filesystem, rank_count, seed):
        self.filesystem = filesystem
        self.rank_count = rank_count
        self.random = random.Random(seed)

    def get_weights(self):
        return {
            self.write_file: 36,
            self.make_directory: 10,
            self.rename_file: 16,
            self.rename_directory: 8,
            self.unlink_file: 9,
            self.remove_directory: 3,
            self.link_file: 4,
            self.make_symlink: 2,
            self.truncate_file: 3,
            self.change_attributes: 6,
            self.pin_directory: 1,
        }

    def run_operation(self):
        weights = self.get_weights()
        try:
            self.random.choices(list(weights), weights.values())[0]()
        except OSError as error:
            if error.errno not in EXPECTED_ERRORS:
                raise

    def write_file(self):
        path = self.choose_new_path("f")
        if not self.is_symlink(path):
            offset = self.random.choices([0, 500, 5 << 20], [30, 10, 1])[0]
            self.filesystem.write_file(path, self.random.randbytes(self.random.choice([0, 40, 700])), offset)

    def make_directory(self):
        self.filesystem.mkdir(self.choose_new_path("d"), 0o755)

    def rename_file(self):
        source = self.choose_existing_path("f")
        self.rename_path(source, self.choose_destination(source, "f"))

    def rename_directory(self):
        source = self.choose_existing_path("d")
        self.rename_path(source, self.choose_destination(source, "d"))

    def rename_path(self, source, destination):
        """After a failed rename, libcephfs 16.2.15 blocks forever on the next lookup of `destination`."""
        filesystem = self.filesystem
        source_inode = filesystem.get_inode(source)
        if is_within(destination, source):
            return
        if filesystem.path_exists(destination):
            status = filesystem.lstat(destination)
            if status.st_ino == source_inode:
                return
            if stat.S_ISDIR(status.st_mode) and filesystem.list_directory(destination):
                return
        filesystem.rename(source, destination)

    def unlink_file(self):
        self.filesystem.unlink(self.choose_existing_path("f"))

    def remove_directory(self):
        path = self.choose_existing_path("d")
        if len(self.filesystem.walk_tree(path)) >= 10:
            return
        try:
            self.filesystem.remove_tree(path)
        except OSError as error:
            # The cached listing of libcephfs 16.2.15 can lack an entry that the MDS has.
            if error.errno != errno.ENOTEMPTY:
                raise

    def link_file(self):
        source = self.choose_regular_file()
        self.filesystem.link(source, self.choose_destination(source, "f"))

    def make_symlink(self):
        self.filesystem.symlink(f"target{self.random.randrange(1000)}", self.choose_new_path("f"))

    def truncate_file(self):
        self.filesystem.truncate(self.choose_regular_file(), self.random.choice([0, 20, 2000]))

    def change_attributes(self):
        path = self.random.choice([self.choose_regular_file, self.choose_directory])()
        number = self.random.randrange(1, 64)
        self.filesystem.chown(path, 1000 + number, 2000 + number)
        self.filesystem.chmod(path, 0o700 + number)
        self.filesystem.setxattr(path, "user.number", b"%d" % number, 0)

    def pin_directory(self):
        rank = self.random.randrange(self.rank_count)
        self.filesystem.setxattr(self.choose_existing_path("d"), "ceph.dir.pin", b"%d" % rank, 0)

    def is_symlink(self, path):
        return self.filesystem.path_exists(path) and stat.S_ISLNK(self.filesystem.lstat(path).st_mode)

    def list_names(self, directory, prefix):
        return [name for name in self.filesystem.list_directory(directory) if name.startswith(prefix)]

    def choose_directory(self):
        path = f"/r{self.random.randrange(self.rank_count)}"
        while self.random.random() < 0.7 and (names := self.list_names(path, "d")):
            path += "/" + self.random.choice(names)
        return path

    def choose_new_path(self, prefix):
        name_count = DIRECTORY_NAME_COUNT if prefix == "d" else FILE_NAME_COUNT
        return f"{self.choose_directory()}/{prefix}{self.random.randrange(name_count)}"

    def choose_destination(self, source, prefix):
        """Returns a destination for a rename or link of `source`."""
        return self.choose_new_path(prefix)

    def choose_existing_path(self, prefix):
        directory = self.choose_directory()
        return f"{directory}/{self.random.choice(self.list_names(directory, prefix) or ['absent'])}"

    def choose_regular_file(self):
        path = self.choose_existing_path("f")
        return "/absent" if self.is_symlink(path) else path


def run_workload(filesystem, rank_count, seed, operation_count):
    workload = Workload(filesystem, rank_count, seed)
    for _ in range(operation_count):
        workload.run_operation()


def create_pinned_roots(cluster, client):
    for rank in range(cluster.rank_count):
        client.make_directories(f"/r{rank}/d0")
    for rank in range(cluster.rank_count):
        cluster.pin_directory(client, f"/r{rank}", rank)
