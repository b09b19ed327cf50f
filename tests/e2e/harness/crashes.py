"""Finds the crashes that a test has not asserted on."""

import re
import signal
import subprocess

from harness.process import NSREBUILD, NSREBUILD_CRASH_PATTERN

# No test sends these.
CRASH_SIGNALS = {signal.SIGSEGV, signal.SIGBUS, signal.SIGABRT, signal.SIGFPE, signal.SIGILL, signal.SIGSYS}
# A Ceph daemon's later dump of its log has a prefix.
DAEMON_CRASH_PATTERN = r"^\*\*\* Caught signal \((Aborted|Segm|Bus|Floating|Illegal)"
CRASH_PATTERN = re.compile(f"{DAEMON_CRASH_PATTERN}|{NSREBUILD_CRASH_PATTERN}".encode(), re.M)
CONTEXT_BYTES = 3000


def record_processes(monkeypatch):
    """Returns a list that receives each Popen of nsrebuild, however the test starts it."""
    processes, initialize = [], subprocess.Popen.__init__

    def initialize_and_record(process, *arguments, **options):
        initialize(process, *arguments, **options)
        if isinstance(process.args, (list, tuple)) and str(NSREBUILD) in map(str, process.args):
            processes.append(process)

    monkeypatch.setattr(subprocess.Popen, "__init__", initialize_and_record)
    return processes


def list_crashed_processes(processes):
    return [
        f"{process.args} died of {signal.Signals(-process.returncode).name}"
        for process in processes
        if -(process.poll() or 0) in CRASH_SIGNALS
    ]


def list_logged_crashes(log_directory, expected_names):
    """Omits the MDS daemons, which many tests give damaged metadata: see Cluster.list_mds_problems."""
    crashes = []
    for path in sorted(log_directory.glob("*.log")):
        if path.name.startswith(("mds.", *(f"{name}." for name in expected_names))):
            continue
        log = path.read_bytes()
        if match := CRASH_PATTERN.search(log):
            begin = log.find(b"FAILED ceph_assert", 0, match.start())
            excerpt = log[begin if begin >= 0 else match.start() :][:CONTEXT_BYTES]
            crashes.append(f"{path.name}: {excerpt.decode(errors='replace')}")
    return crashes
