"""The text that the benchmark prints."""

import statistics
from collections.abc import Callable

from measurement import Case, Measurement

MIB = 1 << 20
MIN_GAP_SECONDS = 0.02


def format_run(case: Case, run: Measurement) -> str:
    phases = ", ".join(f"{name} {seconds:.2f}" for name, seconds in run.phase_seconds.items())
    parts = [
        f"{case.get_name()}: {run.wall_seconds:.2f} s" + (f" ({phases})" if phases else ""),
        f"CPU {run.client_cpu_seconds:.1f} + {run.osd_cpu_seconds:.1f} s",
        f"{run.peak_memory_bytes // MIB} MiB",
    ]
    if run.shuffled_bytes:
        parts.append(f"shuffled {run.shuffled_bytes / MIB:.1f} MiB")
    if run.device_fallback_counts:
        parts.append(f"not from the devices: {run.device_fallback_counts}")
    if run.violations:
        parts.append(f"wrong tree: {run.violations}")
    return "; ".join(parts + run.failed_commands)


def format_timeline(run: Measurement) -> str:
    """Returns a row for each stage, and for each interval in which no stage runs."""
    lines = [f"{'start':>7}{'seconds':>8}{'busy':>8}{'wait':>8}  stage"]
    covered_until = 0.0

    def add_gap(end_time: float) -> None:
        if end_time - covered_until >= MIN_GAP_SECONDS:
            lines.append(f"{covered_until:7.2f}{end_time - covered_until:8.2f}{'':16}  (no stage)")

    for stage in run.stages:
        start_time = stage["start_time"] - run.start_time
        add_gap(start_time)
        operations = stage.get("operations") or {}
        lines.append(
            f"{start_time:7.2f}{stage['seconds']:8.2f}{operations.get('busy_seconds', 0):8.2f}"
            f"{operations.get('wait_seconds', 0):8.2f}  {stage['name']}"
        )
        covered_until = max(covered_until, start_time + stage["seconds"])
    add_gap(run.wall_seconds)
    return "\n".join(lines)


def get_wall_seconds(run: Measurement) -> float:
    return run.wall_seconds


def get_cpu_seconds(run: Measurement) -> float:
    return run.client_cpu_seconds + run.osd_cpu_seconds


def compute_median(runs: list[Measurement], get_value: Callable[[Measurement], float]) -> float:
    return statistics.median(map(get_value, runs))


def format_summary(results: dict[Case, list[Measurement]]) -> str:
    """Returns a table of medians. The ratios refer to the fastest stock case."""
    stock_results = [runs for case, runs in results.items() if case.method == "stock"]
    stock_runs = min(stock_results, key=lambda runs: compute_median(runs, get_wall_seconds), default=None)
    rows = [["case", "wall s", "range", "client CPU s", "OSD CPU s", "wall ratio", "CPU ratio"]]
    for case, runs in results.items():
        row = [
            case.get_name(),
            f"{compute_median(runs, get_wall_seconds):.2f}",
            f"{min(map(get_wall_seconds, runs)):.2f}-{max(map(get_wall_seconds, runs)):.2f}",
            f"{compute_median(runs, lambda run: run.client_cpu_seconds):.1f}",
            f"{compute_median(runs, lambda run: run.osd_cpu_seconds):.1f}",
        ]
        for get_value in (get_wall_seconds, get_cpu_seconds) if stock_runs else ():
            row.append(f"{compute_median(stock_runs or [], get_value) / compute_median(runs, get_value):.1f}")
        rows.append(row)
    lines = ["".join(f"{cell:>15}" for cell in row[: len(rows[-1])]) for row in rows]
    if stock_runs:
        seconds = compute_median(stock_runs, lambda run: run.wall_seconds - run.phase_seconds["cleanup"])
        lines.append(f"stock without cleanup: {seconds:.2f} s")
    return "\n".join(lines)
