"""The parameters of a trial, which all hosts share, and this host's role in it.

Hosts are numbered from 0: the monitors, then the storage hosts, then the operator's host.
"""

import argparse
import dataclasses
import shlex
from pathlib import Path

FILESYSTEM_NAME = "cephfs"
RANK_COUNT = 4
REPLICA_COUNT = 2
DEFAULT_STEPS = "place generate recover verify check undo faults verify reopen scrub".split()
STEPS = sorted({*DEFAULT_STEPS, "drop_caches", "cleanup"})
RECOVERY_STEPS = ("recover", "faults")


@dataclasses.dataclass(frozen=True)
class Trial:
    steps: list[str]
    name: str
    host_index: int
    host_count: int
    address: str
    monitors: str
    lab_directory: Path
    result_directory: Path
    pgs: int
    osds_per_host: int
    metadata_hosts: int
    generate_options: list[str]
    recover_options: list[str]
    agent_options: list[str]
    ceph_settings: list[str]

    @property
    def monitor_count(self) -> int:
        return self.monitors.count(",") + 1

    @property
    def storage_host_count(self) -> int:
        return self.host_count - self.monitor_count - 1

    @property
    def storage_index(self) -> int:
        """Is in range(storage_host_count) on a storage host."""
        return self.host_index - self.monitor_count

    def get_storage_index(self, osd: int) -> int:
        return osd % self.storage_host_count

    def get_step_id(self, step_index: int) -> str:
        return f"{step_index:02}-{self.steps[step_index]}"

    def get_result_path(self, step_id: str, suffix: str) -> Path:
        return self.result_directory / f"{self.name}-{step_id}.{suffix}"


def parse_trial(description: str) -> Trial:
    parser = argparse.ArgumentParser(description=description)
    add = parser.add_argument
    add("steps", nargs="*", default=DEFAULT_STEPS, help=f"of {STEPS}; default: {' '.join(DEFAULT_STEPS)}")
    add("--name", default="trial", help="a further trial on the same cluster needs another name")
    add("--host-index", type=int, required=True)
    add("--host-count", type=int, required=True)
    add("--address", required=True, help="this host's IP address")
    add("--monitors", required=True, help="IP:PORT of each monitor, separated by commas")
    add("--lab-directory", type=Path, required=True, help="for the daemons' data and logs")
    add("--result-directory", type=Path, required=True)
    add("--pgs", type=int, default=8192, help="per pool (default: %(default)s)")
    add("--osds-per-host", type=int, default=1)
    add("--metadata-hosts", type=int, default=0, help="storage hosts with only the metadata and state pools")
    add("--generate-options", type=shlex.split, default=[], help="for `nsrebuild-lab generate`")
    add("--recover-options", type=shlex.split, default=[], help="for `nsrebuild recover`")
    add("--agent-options", type=shlex.split, default=[], help="for `nsrebuild agent`")
    add("--ceph-settings", type=shlex.split, default=[], help="OPTION=VALUE ... for ceph.conf")
    trial = Trial(**vars(parser.parse_args()))
    if unknown_steps := set(trial.steps).difference(STEPS):
        parser.error(f"unknown steps: {sorted(unknown_steps)}")
    if "faults" in trial.steps and "recover" not in trial.steps[: trial.steps.index("faults")]:
        parser.error("the step `faults` needs the duration of an earlier step `recover`")
    if not 0 <= trial.host_index < trial.host_count or trial.storage_host_count < REPLICA_COUNT:
        parser.error("--host-count must exceed --host-index, and the monitor count by at least 3")
    return trial
