"""Measuring the memory of a process."""

import re
from pathlib import Path

from harness.process import wait_until


def measure_peak_memory(process, timeout=900):
    """Polls VmHWM until `process` exits. ru_maxrss would include the memory of the parent before exec."""
    samples = [0]

    def sample_memory():
        match = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{process.pid}/status").read_text())
        samples.append(int(match[1]) << 10 if match else 0)
        return process.poll() is not None

    wait_until(sample_memory, "the process exits", timeout=timeout, interval=0.01)
    return max(samples)
