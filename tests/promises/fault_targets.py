"""The long-running processes of a round, and the thread that kills, pauses and cuts them off at random."""

import concurrent.futures
import contextlib
import os
import random
import subprocess
import sys
import threading

from harness import faults
from harness.mount import Mount, unmount_directory
from harness.process import E2E_DIRECTORY
from promises.attached_cluster import COMMAND_TIMEOUT, NO_MONITOR_MESSAGE, read_last_message

# Some are shorter than the 5 s lease, and some are longer.
FAULT_SECONDS = (0.3, 2, 4.5, 5.5, 8)
CLIENT_ENVIRONMENT = {**os.environ, "PYTHONPATH": f"{E2E_DIRECTORY}{os.pathsep}{E2E_DIRECTORY.parent}"}


class FaultTarget:
    """A subclass has start_process, stop_process, `name`, and `pid`, which is None without a process."""

    fault_kinds = ("kill", "pause", "cut-off")

    def __init__(self, cluster, log):
        self.cluster = cluster
        self.log = log
        self._lock = threading.RLock()

    @contextlib.contextmanager
    def apply_fault(self, fault):
        with self._lock:
            pid = self.pid
            if pid is not None:
                self.log.add_event("fault", fault=fault, target=self.name)
                faults.inject_fault(self.cluster, fault, pid)
        try:
            yield
        finally:
            with self._lock:
                # A cut-off outlives a restart, and would apply to the next process that gets `pid`.
                if pid is not None and (pid == self.pid or fault == "cut-off"):
                    faults.lift_fault(self.cluster, fault, pid)
                    if fault == "kill":
                        self.restart_process()

    def restart_process(self):
        with self._lock:
            self.stop_process()
            self.start_process()

    def record_exit(self, process):
        """Kills `process`. Any other exit code than that of SIGKILL shows that it had ended by itself."""
        process.kill()
        self.log.add_event(
            "exit",
            target=self.name,
            exit_code=process.wait(),
            message=read_last_message(process),
            log=process.log_path.name,
        )


class Agent(FaultTarget):
    def __init__(self, cluster, log, name, worker_options):
        super().__init__(cluster, log)
        self.name = name
        self._arguments = ("agent", "--host", name, *worker_options)
        self.start_process()

    def start_process(self):
        self._process = self.cluster.start_nsrebuild(*self._arguments)
        self.pid = self._process.pid

    def stop_process(self):
        self.record_exit(self._process)


class MountWithClient(FaultTarget):
    """`mode` is that of promises.mount_client."""

    def __init__(self, cluster, log, targets_path, mode):
        super().__init__(cluster, log)
        self._targets_path = targets_path
        self._mode = mode
        self.start_process()

    def start_process(self):
        try:
            self._mount = Mount(self.cluster, *["--read-write"] * (self._mode == "write"))
        except AssertionError as error:
            if NO_MONITOR_MESSAGE in str(error):
                return self.start_process()
            self.log.add_event("refused_mount", message=str(error))
            self.pid = None
            return
        self.name, self.pid = self._mount.directory.name, self._mount.process.pid
        arguments = self.log.directory, self.log.round_index, self._mount.directory, self._targets_path
        self.client = subprocess.Popen(
            [sys.executable, "-m", "promises.mount_client", *map(str, arguments), self._mode],
            env=CLIENT_ENVIRONMENT,
        )

    def stop_process(self):
        """The client records its last call first."""
        if self.pid is None:
            return
        self._mount.directory.with_suffix(".stop").touch()
        try:
            assert self.client.wait(COMMAND_TIMEOUT) == 0
        finally:
            self.record_exit(self._mount.process)
            unmount_directory(self._mount.directory)


class Daemon(FaultTarget):
    """An OSD or MDS of the cluster that `nsrebuild-lab start` runs in `lab_directory`."""

    fault_kinds = ("kill", "pause")

    def __init__(self, cluster, log, lab_directory, name):
        super().__init__(cluster, log)
        self.name = name
        self._lab_directory = lab_directory

    @property
    def pid(self):
        return int((self._lab_directory / "run" / f"{self.name}.pid").read_text())

    def restart_process(self):
        # `start` skips a killed daemon that has not exited yet, whose pid a later fault would then signal.
        for command in ("stop", "start"):
            self.cluster.run_lab(command, self._lab_directory, f"--daemon={self.name}")


def list_daemons(cluster, log, lab_directory, daemon_type):
    paths = sorted(lab_directory.glob(f"{daemon_type}.*")) if lab_directory else []
    return [Daemon(cluster, log, lab_directory, path.name) for path in paths]


@contextlib.contextmanager
def run_threads(functions):
    """Each function takes an Event, which is set when the context exits. The context waits for them."""
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(len(functions) + 1) as executor:
        futures = [executor.submit(function, stop_event) for function in functions]
        try:
            yield
        finally:
            stop_event.set()
        for future in futures:
            future.result()


def inject_random_faults(fault_targets, mean_gap, seed, stop_event):
    """Injects one fault at a time, and ends it before returning."""
    generator = random.Random(seed)
    while not stop_event.wait(generator.expovariate(1 / mean_gap)):
        target = generator.choice(fault_targets)
        fault = generator.choice(target.fault_kinds)
        with target.apply_fault(fault):
            stop_event.wait(0.3 if fault == "kill" else generator.choice(FAULT_SECONDS))
