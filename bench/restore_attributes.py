#!/usr/bin/python3
"""Compares `restore-attributes` with serial loops of chown and chmod, on a local cluster with a cold MDS."""

import argparse
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))

from harness import restore  # noqa: E402
from harness.cluster import Cluster  # noqa: E402
from mount import mount_ceph_fuse  # noqa: E402

UID, GID, MODE = 1001, 2001, 0o600
FILES_PER_DIRECTORY = 20
SHELL_LOOP = f'while read -r path; do chown -h {UID}:{GID} ".$path"; chmod {MODE:o} ".$path"; done'


def run_command(cluster: Cluster, paths: list[str]) -> float:
    start_time = time.monotonic()
    cluster.run_nsrebuild(restore.COMMAND, "--infer", "--yes")
    return time.monotonic() - start_time


def run_shell_loop(cluster: Cluster, paths: list[str]) -> float:
    lines = "".join(f"{path}\n" for path in paths)
    with mount_ceph_fuse(cluster) as mount_point:
        start_time = time.monotonic()
        subprocess.run(["bash", "-ec", SHELL_LOOP], input=lines, text=True, cwd=mount_point, check=True)
        return time.monotonic() - start_time


def run_library_loop(cluster: Cluster, paths: list[str]) -> float:
    with cluster.mount_client() as client:
        start_time = time.monotonic()
        client.call_function(restore.set_ownerships, paths, UID, GID, MODE)
        client.sync_fs()
        return time.monotonic() - start_time


def measure_rates(cluster: Cluster, file_count: int, loop_file_count: int, round_count: int) -> None:
    directories = [f"/home/d{index}" for index in range(file_count // FILES_PER_DIRECTORY)]
    paths = [f"{directory}/f{index}" for directory in directories for index in range(FILES_PER_DIRECTORY)]
    entries = [(f"{directory}/", UID, GID, 0o700) for directory in ["/home", *directories]]
    with cluster.mount_client() as client:
        client.timeout = 3600
        client.call_function(restore.create_entries, entries + [(path, UID, GID, MODE) for path in paths])
    restore.lose_dirfrags(cluster, directories)
    cluster.fail_flushed_filesystem()
    cluster.save_checkpoint()
    for _ in range(round_count):
        for method in (run_command, run_shell_loop, run_library_loop):
            cluster.restore_checkpoint()
            cluster.replay_journals()
            selected_paths = paths if method is run_command else paths[:loop_file_count]
            seconds = method(cluster, selected_paths)
            with cluster.mount_client() as client:
                assert sum(status.st_uid == UID for _, status in client.walk_tree()) == len(
                    entries + selected_paths
                )
            rate = len(selected_paths) / seconds
            print(
                f"{method.__name__}: {len(selected_paths)} inodes in {seconds:.2f} s, {rate:.0f}/s",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=20000)
    parser.add_argument("--loop-files", type=int, default=1000, help="how many of them each loop changes")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    cluster = Cluster()
    try:
        measure_rates(cluster, options.files, options.loop_files, options.rounds)
    finally:
        cluster.destroy_cluster()


if __name__ == "__main__":
    main()
