"""A lab cluster with a damaged filesystem, and a copy of its disks from which every run starts."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

import rados

FILESYSTEM_NAME = "cephfs"
TIMEOUT = 3600
CLOCK_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


class DamagedCluster:
    def __init__(self, directory: Path, build_directory: Path) -> None:
        self.directory = directory / "cluster"
        self.build_directory = build_directory
        # A symbolic link to the build directory of the measured nsrebuild and its object class.
        self.product_directory = directory / "product"
        self.conf_path = self.directory / "ceph.conf"
        self._saved_directory = directory / "saved"
        self._description_path = directory / "description.json"

    def is_created(self) -> bool:
        return self._description_path.exists()

    def create_cluster(
        self, start_arguments: list[str], generate_arguments: list[str], damage_arguments: list[str]
    ) -> None:
        self.select_product(self.build_directory)
        self.run_lab("start", str(self.directory), *start_arguments)
        threads = f"--threads={min(os.cpu_count() or 1, 256)}"
        description = {
            "namespace": self.query_lab("generate", threads, *generate_arguments)["namespace"],
            "damage": self.query_lab("damage", threads, *damage_arguments)["damage"],
        }
        # Otherwise each run would start with OSDs that replay and compact the generator's writes.
        self.run_program("ceph", "tell", "osd.*", "compact")
        self.stop_daemons()
        self._saved_directory.mkdir()
        self._copy_disks(self.directory, self._saved_directory)
        self._description_path.write_text(json.dumps(description))

    def get_description(self) -> Any:
        return json.loads(self._description_path.read_text())

    def select_product(self, build_directory: Path) -> None:
        """The OSDs load the object class of `build_directory` at their next start."""
        self.product_directory.parent.mkdir(parents=True, exist_ok=True)
        self.product_directory.unlink(missing_ok=True)
        self.product_directory.symlink_to(build_directory.resolve())

    def restore_damage(self) -> None:
        """Starts every daemon on the saved disks, with empty OSD caches, and waits until all PGs answer."""
        self.stop_daemons()
        self._copy_disks(self._saved_directory, self.directory)
        for log_path in self.directory.glob("log/*"):
            log_path.unlink()
        self.run_lab("start", str(self.directory))
        with self._connect_rados() as connection:
            for pool in self._query_monitor(connection, "osd pool ls", detail="detail"):
                with connection.open_ioctx(pool["pool_name"]) as pool_context:
                    for index in range(pool["pg_num"] * 20):
                        try:
                            pool_context.stat(f"absent-{index}")
                        except rados.ObjectNotFound:
                            pass

    def start_agents(self, agent_count: int) -> None:
        self.run_lab("start", str(self.directory), "--daemon=agent", f"--agents={agent_count}")

    def stop_daemons(self, *names: str) -> None:
        if self.conf_path.exists():
            self.run_lab("stop", str(self.directory), *(f"--daemon={name}" for name in names))

    def wait_until_active(self, timeout: float = 120) -> bool:
        """Returns whether every rank became active."""
        deadline = time.monotonic() + timeout
        with self._connect_rados() as connection:
            while True:
                mds_map = self._query_monitor(connection, "fs get", fs_name=FILESYSTEM_NAME)["mdsmap"]
                if (
                    sum(info["state"] == "up:active" for info in mds_map["info"].values())
                    == mds_map["max_mds"]
                ):
                    return True
                if mds_map["damaged"] or time.monotonic() > deadline:
                    return False
                time.sleep(0.05)

    def count_violations(self) -> dict[str, int]:
        """Compares the stored tree with the ground truth. The MDS daemons are killed first."""
        self.stop_daemons("mds", "agent")
        report = self.query_lab("check", f"--threads={min(os.cpu_count() or 1, 256)}", accepted_code=4)
        return dict(report["violations"])

    def read_cpu_seconds(self, daemon_type: str) -> float:
        """Returns the CPU time so far of all running daemons of the type."""
        ticks = 0
        for pid_path in self.directory.glob(f"run/{daemon_type}.*.pid"):
            fields = Path(f"/proc/{int(pid_path.read_text())}/stat").read_text().rpartition(")")[2].split()
            ticks += int(fields[11]) + int(fields[12])  # utime, stime
        return ticks / CLOCK_TICKS_PER_SECOND

    def run_program(self, *arguments: str, accepted_code: int = 0) -> str:
        environment = {**os.environ, "CEPH_CONF": str(self.conf_path)}
        result = subprocess.run(arguments, env=environment, capture_output=True, text=True, timeout=TIMEOUT)
        if result.returncode not in (0, accepted_code):
            raise RuntimeError(
                f"{' '.join(arguments)} exited with {result.returncode}: {result.stderr[-2000:]}"
            )
        return result.stdout

    def run_lab(self, *arguments: str, accepted_code: int = 0) -> str:
        program = str(self.build_directory / "nsrebuild-lab")
        return self.run_program(program, *arguments, accepted_code=accepted_code)

    def query_lab(self, *arguments: str, accepted_code: int = 0) -> Any:
        return json.loads(self.run_lab(*arguments, "--format=json", accepted_code=accepted_code))

    def _connect_rados(self) -> Any:
        timeouts = {"rados_mon_op_timeout": "120", "rados_osd_op_timeout": "120"}
        return rados.Rados(conffile=str(self.conf_path), conf=timeouts)

    @staticmethod
    def _query_monitor(connection: Any, prefix: str, **arguments: str) -> Any:
        command = json.dumps({"prefix": prefix, "format": "json", **arguments})
        code, output, message = connection.mon_command(command, b"")
        if code != 0:
            raise RuntimeError(f"{command} failed with {code}: {message}")
        return json.loads(output)

    @staticmethod
    def _copy_disks(source: Path, destination: Path) -> None:
        copies = []
        for path in [*source.glob("mon.*"), *source.glob("osd.*")]:
            shutil.rmtree(destination / path.name, ignore_errors=True)
            copies.append(subprocess.Popen(["cp", "--archive", "--sparse=always", path, destination]))
        if any([copy.wait() for copy in copies]):
            raise RuntimeError(f"cannot copy the disks from {source} to {destination}")
