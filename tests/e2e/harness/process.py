"""Running the built programs and Ceph's tools, and polling, always with a timeout."""

import contextlib
import functools
import glob
import os
import re
import signal
import subprocess
import time
from pathlib import Path

E2E_DIRECTORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = Path(os.environ.get("NSREBUILD_BUILD_DIR", E2E_DIRECTORY.parents[1] / "build")).resolve()
NSREBUILD = BUILD_DIRECTORY / "nsrebuild"
NSREBUILD_LAB = BUILD_DIRECTORY / "nsrebuild-lab"
# What nsrebuild logs about its own crash, also under a shell, and about that of a child process.
NSREBUILD_CRASH_PATTERN = r"^\*\*\* SIG[A-Z]+ received|a device reader has crashed"


def run_program(*arguments, expected_code=0, timeout=300, stdin_text="", **options):
    """Returns the CompletedProcess, with text output. An `expected_code` of None accepts every exit code."""
    command_line = [str(argument) for argument in arguments]
    result = subprocess.run(
        command_line,
        input=stdin_text,
        capture_output=True,
        timeout=timeout,
        errors="surrogateescape",
        **options,
    )
    assert not re.search(NSREBUILD_CRASH_PATTERN, result.stderr, re.M), f"a crash: {result.stderr[-4000:]}"
    assert expected_code in (None, result.returncode), (
        f"{' '.join(command_line)} exited with {result.returncode}, expected {expected_code}:\n"
        f"{result.stdout[-4000:]}\n{result.stderr[-4000:]}"
    )
    return result


@functools.cache
def get_ceph_major_version():
    """Returns the installed daemons' major version: 16 on Debian 12, and 18 on Debian 13."""
    return int(re.search(r"version (\d+)", run_program("ceph-mds", "--version").stdout)[1])


def wait_until(predicate, description, timeout=120, interval=0.05):
    """Returns the first true result of `predicate`."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout} s waiting until {description}")
        time.sleep(interval)
    return result


def suspend_process(pid):
    """Sends SIGSTOP, and returns once it has taken effect or the process has exited.

    The signal wakes one thread, which then stops the others. They keep running until it is scheduled.
    """

    def is_running():
        states = set()
        for path in glob.glob(f"/proc/{pid}/task/*/stat"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                states.add(Path(path).read_text().rpartition(")")[2].split()[0])
        return "T" not in states and states - {"Z", "X"}

    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: not is_running(), f"process {pid} stops", interval=0.001)


def wait_for_later_second(unix_time):
    """Returns once every clock, also a coarse one, is in a later second than `unix_time`."""
    time.sleep(max(0, int(unix_time) + 1.05 - time.time()))


def wait_while_progressing(predicate, get_progress, description, timeout=120):
    """As wait_until, for work whose duration depends on the host. Each new progress restarts the timeout."""
    while True:
        progress = get_progress()
        wait_until(lambda: predicate() or get_progress() != progress, description, timeout)
        if result := predicate():
            return result
