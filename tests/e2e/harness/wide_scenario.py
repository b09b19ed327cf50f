"""Histories with a subvolume, ACLs, an earlier crash, swapped directories and ranks that trim unevenly."""

import os
import time

from harness.feature_workload import LEFTOVER_DATA, SUBVOLUME, FeatureWorkload
from harness.scenario import Scenario, replay_journals

LEFTOVER_FILES_PER_ROOT = 12
MAX_SWAP_ATTEMPTS = 50


def create_leftover_files(filesystem, root_count):
    """The workload uses no name that starts with x, so a file whose creation is journaled does no harm."""
    for index in range(root_count * LEFTOVER_FILES_PER_ROOT):
        path = f"/r{index % root_count}/x{index}"
        descriptor = filesystem.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT, 0o600)
        filesystem.write(descriptor, LEFTOVER_DATA, 0)


def pin_leaf_directories(filesystem, options, seed):
    workload = FeatureWorkload(filesystem, options, seed)
    paths = [path for path, _ in filesystem.walk_tree() if path.rpartition("/")[2].startswith("d")]
    for path in paths:
        if not workload.list_names(path, "d"):
            rank = workload.random.randrange(options.root_count)
            workload.filesystem.setxattr(path, "ceph.dir.pin", b"%d" % rank, 0)


def swap_and_change_directories(filesystem, options, seed):
    """Returns a changed file in the directory that has received its former parent, or None."""
    workload = FeatureWorkload(filesystem, options, seed)
    for _ in range(MAX_SWAP_ATTEMPTS):
        directory = workload.swap_directories()
        paths = [f"{directory}/{name}" for name in workload.list_names(directory, "f")] if directory else []
        if path := next((path for path in paths if not workload.is_symlink(path)), None):
            workload.filesystem.chmod(path, 0o640)
            workload.filesystem.sync_fs()
            return path
    return None


class WideScenario(Scenario):
    feature_probabilities = Scenario.feature_probabilities | {
        "subvolume": 0.4,
        "ACLs": 0.5,
        "earlier crash": 0.4,
        "directory swaps": 0.4,
        "uneven trimming": 0.5,
        "readers": 0.6,
        "use after damage": 0.7,
    }

    def run_rounds(self, client):
        if "subvolume" in self.features:
            client.setxattr(SUBVOLUME, "ceph.dir.subvolume", b"1", 0)
        if "earlier crash" in self.features:
            client = self.crash_before_journaling(client)
        super().run_rounds(client)

    def crash_before_journaling(self, client):
        """Leaves the objects of files whose numbers replay frees. Returns a new client."""
        cluster = self.cluster
        self.log_event("earlier crash")
        for rank in range(self.options.root_count):
            client.write_file(f"/r{rank}/x")  # The first creation of a session journals its inode numbers.
        client.sync_fs()
        for rank in range(cluster.rank_count):
            # Each tick flushes the journal. The restarted daemons have the former interval.
            cluster.run_mds_command(rank, "config set", var="mds_tick_interval", val=["60"])
        time.sleep(0.3)
        client.call_function(create_leftover_files, self.options.root_count)
        cluster.crash_mds_daemons()
        replay_journals(cluster)
        # The killed client's inode numbers are free once its session has ended.
        with cluster.mount_client() as reader:
            reader.walk_tree()
        return cluster.mount_client()

    def prepare_crash(self, client):
        cluster, generator = self.cluster, self.generator
        ranks = range(cluster.rank_count)
        if "uneven trimming" in self.features:
            client.sync_fs()
            flushed_ranks = generator.sample(ranks, generator.randint(1, max(len(ranks) - 1, 1)))
            self.log_event(f"flush of ranks {flushed_ranks}")
            cluster.flush_journals(flushed_ranks)
        elif "directory swaps" in self.features:
            client.call_function(pin_leaf_directories, self.options, generator.random())
            client.sync_fs()
            cluster.flush_journals()
            for _ in range(3):
                if path := client.call_function(
                    swap_and_change_directories, self.options, generator.random()
                ):
                    self.flush_dirfrag(path)
        else:
            super().prepare_crash(client)

    def flush_dirfrag(self, file_path):
        """Stores the dirfrag with `file_path`, and no other."""
        self.log_event(f"flush of {file_path}")
        for rank in range(self.cluster.rank_count):
            self.cluster.run_mds_command(rank, "flush_path", path=file_path)
