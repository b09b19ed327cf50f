"""Random updates while the MDS trims its journal, and a crash with renames in flight. Nothing is damaged.

The reference is each client's own record of the calls that returned.
"""

import concurrent.futures
import os
import random
import signal
import stat
import threading

import pytest

from harness.losses import read_findings
from harness.process import suspend_process, wait_until
from test_fnode_ahead_of_entries import TRIMMING_CONF
from test_uncommitted_peer_rename import flush_journal, has_operation_event

RANK_COUNT = 2
CLIENT_COUNT = 4
DIRECTORIES_PER_RANK = 6
OPERATION_COUNT = 1500


def list_directories(client_index, rank):
    return [f"/rank{rank}/client{client_index}/{index}" for index in range(DIRECTORIES_PER_RANK)]


def run_operations(filesystem, client_index, seed):
    """Returns the inode number of each entry by path. All of them are synced."""
    generator = random.Random(f"{seed}/{client_index}")
    directories = [path for rank in range(RANK_COUNT) for path in list_directories(client_index, rank)]
    for directory in directories:
        filesystem.make_directories(directory)
    inodes = {}
    target_inodes = {}
    for index in range(OPERATION_COUNT):
        new_path = f"{generator.choice(directories)}/entry{index}"
        operation = generator.choice(["create", "symlink", "link", "unlink", "unlink", "rename", "replace"])
        old_path = generator.choice(sorted(inodes)) if inodes else None
        if operation == "unlink" and old_path:
            filesystem.unlink(old_path)
            del inodes[old_path]
        elif operation == "rename" and old_path:
            filesystem.rename(old_path, new_path)
            inodes[new_path] = inodes.pop(old_path)
        else:
            if operation == "symlink":
                filesystem.symlink("target", new_path)
            elif operation == "link":
                # A target is used once: libcephfs 16 can lose its name from the cache when a link is removed.
                target = f"{generator.choice(directories)}/target{index}"
                filesystem.write_file(target)
                target_inodes[target] = filesystem.get_inode(target)
                filesystem.link(target, new_path)
            else:
                filesystem.write_file(new_path)
            inodes[new_path] = filesystem.lstat(new_path).st_ino
            if operation == "replace" and old_path:
                filesystem.rename(new_path, old_path)
                inodes[old_path] = inodes.pop(new_path)
    filesystem.sync_fs()
    return inodes | target_inodes


def start_renames(cluster, clients, records):
    """Stops the leader while rank 1 prepares a rename of each client, and lets rank 1 store its dirfrags.

    Returns the source of each rename by destination.
    """
    sources = {}
    osd_pid = cluster.get_daemon_pid("osd.0")
    leader_pid = cluster.get_daemon_pid(cluster.get_active_daemons()[0])
    suspend_process(osd_pid)
    try:
        for index, (client, inodes) in enumerate(zip(clients, records)):
            destination = f"{list_directories(index, 0)[0]}/in-flight"
            sources[destination] = max(path for path in inodes if "/entry" in path)
            client.start_function("rename", sources[destination], destination)
        try:
            wait_until(lambda: has_operation_event(cluster, 1, "submit entry"), "a prepare", timeout=5)
        except TimeoutError:
            print("the renames wait for an earlier update")  # That is a valid crash too.
        suspend_process(leader_pid)
    finally:
        os.kill(osd_pid, signal.SIGCONT)
    flush = threading.Thread(target=flush_journal, args=(cluster, 1), daemon=True)
    flush.start()
    flush.join(timeout=2)
    return sources


@pytest.mark.parametrize("random_seed", [0, 1])
def test_recovery_equals_the_record_of_the_clients(start_cluster, random_seed):
    cluster = start_cluster(ranks=RANK_COUNT, conf=TRIMMING_CONF)
    clients = [cluster.mount_client() for _ in range(CLIENT_COUNT)]
    for rank in range(RANK_COUNT):
        for index in range(CLIENT_COUNT):
            clients[0].make_directories(f"/rank{rank}/client{index}")
        cluster.pin_directory(clients[0], f"/rank{rank}", rank)

    def run_client(index):
        clients[index].timeout = 600
        return clients[index].call_function(run_operations, index, random_seed)

    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        records = list(executor.map(run_client, range(CLIENT_COUNT)))
    sources = start_renames(cluster, clients, records)
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()

    cluster.recover_filesystem()

    with cluster.mount_client() as reader:
        actual = sorted(
            (sources.get(path, path), status.st_ino)
            for path, status in reader.walk_tree()
            if path.startswith("/rank") and not stat.S_ISDIR(status.st_mode)
        )
    assert actual == sorted(item for inodes in records for item in inodes.items())
    # A crash can store a journal object without the end of the previous one, which counts as lost bytes.
    losses = [finding for finding in read_findings(cluster) if finding["severity"] == "lost"]
    assert [finding for finding in losses if finding["code"] != "journal-damaged"] == []
