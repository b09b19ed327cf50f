"""This host's daemons, and the nsrebuild commands that any host may run."""

import json
import os
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from trial import FILESYSTEM_NAME, RANK_COUNT, REPLICA_COUNT, Trial

# Ceph's default Paxos timers, and the OSD threads that suit one core.
CEPH_SETTINGS = [
    "paxos_propose_interval=1",
    "paxos_min_wait=0.05",
    "osd_op_num_shards=1",
    "osd_op_num_threads_per_shard=2",
    "osd_enable_op_tracker=false",
    "osd_heartbeat_grace=30",
    "osd_max_backfills=8",
    "osd_recovery_max_active=64",
    "osd_recovery_max_single_start=16",
    "mon_osd_max_creating_pgs=65536",
    "mon_config_key_max_entry_size=1M",
    "bluestore_rocksdb_options_annex=avoid_flush_during_recovery=true",  # A restart keeps the WAL.
    "debug_rocksdb=1/1",
    *(f"debug_{name}=0/0" for name in ("ms", "osd", "bluestore", "bluefs", "optracker", "auth", "objecter")),
]
STANDBY_MDS_COUNT = 2  # A monitor's host then has two MDS daemons, and may fail.


def start_daemons(trial: Trial) -> None:
    """Starts the daemons that do not run. The first call on a host creates them, and omits the agent."""
    is_storage_host = 0 <= trial.storage_index < trial.storage_host_count
    settings = CEPH_SETTINGS + ["ms_async_op_threads=1"] * is_storage_host + trial.ceph_settings
    # The managers collect the PG statistics by themselves. The log directory has no module, such as the
    # balancer, which would move PGs.
    settings += [f"mgr_module_path={trial.lab_directory / 'log'}"]
    options = {
        "index": trial.host_index,
        "monitors": trial.monitors,
        "address": trial.address,
        "osds": trial.storage_host_count * trial.osds_per_host,
        "osds-per-host": trial.osds_per_host,
        "osd-size": "12G",
        "pgs": trial.pgs,
        "replicas": REPLICA_COUNT,
        "ranks": RANK_COUNT,
        "standbys": STANDBY_MDS_COUNT,
    }
    command = ["nsrebuild-lab", "start-host", str(trial.lab_directory), "--manager"]
    command += [f"--{name}={value}" for name, value in options.items()]
    command += [f"--agent-option={text}" for text in trial.agent_options]
    subprocess.run(command + [f"--set={text}" for text in settings], stdout=subprocess.DEVNULL, check=True)


def stop_daemons(trial: Trial, daemon_type: str) -> None:
    if read_daemon_pids(trial.lab_directory, daemon_type):
        subprocess.run(["nsrebuild-lab", "stop", trial.lab_directory, f"--daemon={daemon_type}"], check=True)


def read_daemon_pids(lab_directory: Path, daemon_type: str) -> dict[str, int]:
    """Returns the process id of each running daemon of the type, by its name."""
    pids = {}
    for path in lab_directory.glob(f"run/{daemon_type}.*.pid"):
        try:
            pid = int(path.read_text())
            if os.fsencode(lab_directory) in Path(f"/proc/{pid}/cmdline").read_bytes():
                pids[path.stem] = pid
        except (OSError, ValueError):
            continue  # The daemon is starting or has exited.
    return pids


def make_nsrebuild_command(*arguments: str) -> list[str]:
    return ["nsrebuild", *arguments, "--fs", FILESYSTEM_NAME, "--format=json"]


def wait_for_status(is_expected: Callable[[Any], object], stop_event: threading.Event) -> Any:
    """Returns the first status of the newest job for which `is_expected` is true, or None on `stop_event`."""
    while not stop_event.is_set():
        command = make_nsrebuild_command("status", "--watch")
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            assert process.stdout is not None
            try:
                for status in map(json.loads, process.stdout):
                    if is_expected(status):
                        return status
                    if stop_event.is_set():
                        break
            finally:
                process.kill()
        stop_event.wait(0.3)  # The watch ends with a finished or undone job.
    return None
