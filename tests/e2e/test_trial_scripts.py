"""The parts of bench/hosts that need no cluster: the table of times, the placement and the verdict."""

import importlib
import json
import lzma
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

SCRIPT_DIRECTORY = Path(__file__).resolve().parents[2] / "bench" / "hosts"
START_TIME = 1000


@pytest.fixture
def import_script(monkeypatch):
    monkeypatch.syspath_prepend(SCRIPT_DIRECTORY)
    return importlib.import_module


def write_document(path, document):
    path.write_bytes(lzma.compress(json.dumps(document).encode()))


def write_host(directory, host_index, cpu_speed):
    """In the first 10 s the agent uses 50% of the core, the OSD 20%, and others 10%. Then the host idles."""
    columns = {"time_ms": 10_000, "busy_ms": 8000, "agent_ms": 5000, "osd_ms": 2000, "idle_ms": 2000}
    samples = {name: [0, value, 0] for name, value in columns.items()}
    samples |= {"time_ms": [START_TIME * 1000, 10_000, 10_000], "idle_ms": [0, 2000, 10_000]}
    document = {"host": host_index, "core_count": 1, "cpu_speed": cpu_speed, "has_data_disks": True}
    (directory / str(host_index)).mkdir()
    write_document(
        directory / str(host_index) / "trial-02-recover.host.json.xz", {**document, "samples": samples}
    )


def make_stage(name, start_seconds, seconds, finish_seconds):
    worker = {"host": "host3", "busy_seconds": 8, "wait_seconds": 1, "work_share": 1}
    operations = {
        **{"local": 20, "remote": 10, "busy_seconds": 12, "wait_seconds": 3, "worker_count": 3},
        "latency_seconds": {"p50": 0.002, "p99": 0.03},
        "finish_seconds": dict(zip(("p50", "p90", "max"), finish_seconds)),
        "last_workers": [worker],
        "slowest_osd_hosts": [],
    }
    times = {"start_time": START_TIME + start_seconds, "seconds": seconds}
    return {"name": name, "phase": "scan", "operations": operations, **times}


def test_table_counts_overlapping_stages_once_and_shares_only_until_90_percent(tmp_path):
    for host_index, cpu_speed in ((1, 600), (2, 600), (3, 300)):
        write_host(tmp_path, host_index, cpu_speed)
    status = {
        "stages": [make_stage("first", 0, 16, (6, 8, 16)), make_stage("second", 4, 14, (3, 6, 14))],
        "scan": {"listed_object_count": 2_000_000, "dentry_count": 1_000_000},
        "plan": {"file_count": 0, "directory_count": 0, "object_change_count": 0},
        "thread_count": 6,
    }
    write_document(tmp_path / "trial-02-recover.status.json.xz", status)
    (tmp_path / "trial-steps.jsonl").write_text(json.dumps({"step": "02-recover", "seconds": 20}))

    command = [sys.executable, "-B", SCRIPT_DIRECTORY / "time_table.py", tmp_path]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    assert "took **20.0 s**, against a limit of 4.1 s. 2.0 s were outside any stage" in output
    assert "| **scan** | 18.0 | 4.1 | 8.0 | 7.0 | 10.0 | 18.0 | 20 | 2.0 | 30.0 |" in output
    assert "| **scan** | 50% | 20% | 0% | 10% | 0% | 0% | 20% | 78% | 25% |" in output
    assert "| `first` | host3: a slower machine: 50% of the median speed |" in output


@pytest.mark.parametrize("host_count, osds_per_host", [(2, 3), (3, 3), (31, 1), (996, 1)])
def test_placement_is_even_and_puts_replicas_on_different_hosts(import_script, host_count, osds_per_host):
    class Layout:
        @staticmethod
        def get_storage_index(osd):
            return osd % host_count

    osds = list(range(host_count * osds_per_host))
    pools = [{"pool": pool, "pg_num": 8192, "size": 2} for pool in (1, 2)]
    mappings = import_script("place_pgs").list_mappings(Layout, pools, osds)
    assert len(mappings) == 2 * 8192
    assert all(primary % host_count != replica % host_count for primary, replica in mappings.values())
    primary_counts = Counter(acting[0] for acting in mappings.values())
    assert max(primary_counts.values()) - min(primary_counts[osd] for osd in osds) <= 1


@pytest.mark.parametrize(
    "change",
    [
        {"digest": "b"},
        {"audit_hash": "b"},
        {"violations": {"missing_entry": 1}},
        {"damage": ["dentry"]},
        {"missing_faults": ["host"]},
        {"error": "timeout"},
    ],
    ids=lambda change: next(iter(change)),
)
def test_trial_fails_on(import_script, change):
    list_failures = import_script("operator_host").list_failures
    first = {"step": "first", "digest": "a", "audit_hash": "a", "violations": {}, "damage": []}
    assert list_failures([first, {**first, "step": "second"}]) == []
    assert len(list_failures([first, {**first, "step": "second", **change}])) == 1
