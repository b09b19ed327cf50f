"""Kinds of damage. Each case builds a tree through a real MDS, damages it and returns an Expectation."""

import dataclasses
from collections.abc import Callable

CASES = {}


@dataclasses.dataclass
class Expectation:
    tree: dict  # Outside lost+found: the names, inode numbers, types and contents.
    codes: set  # The audit log has at least these finding codes.
    reset_attributes: tuple = ()  # The subtrees that may lose their owner, mode and xattrs.
    # The files in lost+found, by former path. None if it depends on how far the MDS got with purging.
    lost_found: dict = dataclasses.field(default_factory=dict)
    check_further: Callable = None  # Receives a client. It must leave the tree as it found it.


def register_case(**cluster_options):
    def add_case(function):
        CASES[function.__name__] = (function, cluster_options)
        return function

    return add_case


def create_files(client, directory, count):
    client.make_directories(directory, 0o750)
    for index in range(count):
        client.write_file(f"{directory}/f{index}", f"{directory} {index}".encode(), mode=0o640)


def stop_flushed(cluster, client):
    """Flushes everything and stops the filesystem. Returns the tree."""
    tree = client.snapshot_tree()
    client.sync_fs()
    client.unmount()
    cluster.fail_flushed_filesystem()
    return tree


def stop_unflushed(cluster, client):
    """Crashes the MDS daemons with the last changes only in their journals. Returns the tree."""
    client.sync_fs()  # Otherwise libcephfs 18 can miss a file after a rename over its other name.
    tree = client.snapshot_tree()
    client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    return tree


def flush_changes(cluster, client):
    client.sync_fs()
    cluster.flush_journals()


def take_entries(tree, *paths):
    return {path: tree.pop(path) for path in paths}
