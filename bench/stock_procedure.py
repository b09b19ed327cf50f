"""Ceph's own disaster recovery procedure for a filesystem with lost journals and dirfrags."""

import contextlib
import dataclasses
import json
import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CONFIRMATION = "--yes-i-really-mean-it"


@dataclasses.dataclass
class StockProcedure:
    """The filesystem must be failed. MDS daemons may be standbys meanwhile, because `fs reset` comes last."""

    conf_path: Path
    filesystem_name: str
    worker_count: int
    timeout: float = 7200
    # Ceph's documented sequence has neither of these.
    overwrites_corrupt_metadata: bool = False
    runs_scan_frags: bool = False
    phase_seconds: dict[str, float] = dataclasses.field(default_factory=dict)
    # `recover_dentries` and `scan_links` abort on some damage, and an operator can only carry on.
    failed_commands: list[str] = dataclasses.field(default_factory=list)

    def recover_filesystem(self, runs_cleanup: bool = True) -> None:
        """Returns when the filesystem is joinable. The scrub with `repair` that must follow is not run."""
        with self._time_phase("journals"):
            mds_map = json.loads(self._run_tool("ceph", "fs", "get", self.filesystem_name, "-fjson"))[
                "mdsmap"
            ]
            self._reset_journals(mds_map["in"])
            self._run_data_scan("init")
        with self._time_phase("scan_extents"):
            self._run_workers("scan_extents")
        with self._time_phase("scan_inodes"):
            self._run_workers("scan_inodes", *["--force-corrupt"] * self.overwrites_corrupt_metadata)
        if self.runs_scan_frags:
            self._run_data_scan("scan_frags", "--force-corrupt", may_fail=True)
        self._scan_links()
        if runs_cleanup:
            with self._time_phase("cleanup"):
                self._run_workers("cleanup")
        with self._time_phase("reopen"):
            self._run_tool("ceph", "fs", "reset", self.filesystem_name, CONFIRMATION)
            self._run_tool("ceph", "fs", "set", self.filesystem_name, "max_mds", str(mds_map["max_mds"]))

    def _reset_journals(self, ranks: list[int]) -> None:
        def reset_journal(rank: int) -> None:
            role = f"--rank={self.filesystem_name}:{rank}"
            self._run_tool("cephfs-journal-tool", role, "journal", "reset", "--force")

        for rank in ranks:
            role = f"--rank={self.filesystem_name}:{rank}"
            self._run_tool("cephfs-journal-tool", role, "event", "recover_dentries", "summary", may_fail=True)
        with ThreadPoolExecutor(len(ranks)) as executor:
            list(executor.map(reset_journal, ranks))
        self._run_tool("cephfs-table-tool", f"{self.filesystem_name}:all", "reset", "session")

    def _scan_links(self) -> None:
        """In 16.2.15, a pass that removes an injected dentry as a duplicate exits with ENOENT before it
        updates the inode tables. A second pass finds no duplicate and completes."""
        failure_count = len(self.failed_commands)
        with self._time_phase("scan_links"):
            self._run_data_scan("scan_links", may_fail=True)
        if len(self.failed_commands) > failure_count:
            with self._time_phase("scan_links_repeated"):
                self._run_data_scan("scan_links", may_fail=True)

    def _run_workers(self, *arguments: str) -> None:
        def run_worker(index: int) -> None:
            self._run_data_scan(*arguments, "--worker_n", str(index), "--worker_m", str(self.worker_count))

        with ThreadPoolExecutor(self.worker_count) as executor:
            list(executor.map(run_worker, range(self.worker_count)))

    def _run_data_scan(self, command: str, *arguments: str, may_fail: bool = False) -> None:
        selection = ["--filesystem", self.filesystem_name]
        self._run_tool("cephfs-data-scan", command, *selection, *arguments, may_fail=may_fail)

    def _run_tool(self, *arguments: str, may_fail: bool = False) -> str:
        result = subprocess.run(
            arguments,
            env={**os.environ, "CEPH_CONF": str(self.conf_path)},
            capture_output=True,
            errors="backslashreplace",
            timeout=self.timeout,
        )
        if result.returncode != 0:
            failure = f"{' '.join(arguments)} exited with {result.returncode}"
            if not may_fail:
                raise RuntimeError(f"{failure}: {result.stderr[-2000:]}")
            self.failed_commands.append(failure)
        return result.stdout

    @contextlib.contextmanager
    def _time_phase(self, name: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.phase_seconds[name] = time.monotonic() - start_time
