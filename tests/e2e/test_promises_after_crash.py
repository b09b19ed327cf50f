"""The promise check on the feature workload's filesystems, with three replicas and the device scan.

Jobs with faults must store the bytes of a job without any. The feature workload's oracle then compares the
head and every snapshot of the last job's tree with the history.
"""

import functools
import random
import shutil
import tempfile
from pathlib import Path

import pytest

from harness.crashed_cluster import CrashedCluster
from harness.process import BUILD_DIRECTORY
from harness.scenario import FEATURES, start_workload_cluster
from harness.tree import assert_no_problems
from promises.crash_rounds import CRASH_CHECKS, CrashWorkload
from promises.main import parse_options, print_totals
from promises.record import load_record
from test_feature_workload import QuiescentScenario, create_crashed_cluster


def run_crash_rounds(cluster, seed, round_count):
    directory = Path(tempfile.mkdtemp(prefix="promises-", dir=BUILD_DIRECTORY))
    print(f"The record is in {directory}, and is kept if a promise is broken.")
    arguments = directory, "--conf", cluster.conf_path, "--lab-directory", cluster.directory
    options = parse_options([*map(str, arguments), f"--seed={seed}", f"--rounds={round_count}"])
    CrashWorkload(options).run_rounds()
    record = load_record(directory)
    print_totals(record)
    for check in CRASH_CHECKS:
        assert_no_problems(list(check(record)), check.__doc__)
    shutil.rmtree(directory)


def assert_promises_hold(crashed, seed, round_count):
    assert not crashed.run_checks(["without_damage"])
    recover_filesystem = crashed.recover_filesystem

    def recover_with_faults():
        run_crash_rounds(crashed.cluster, seed, round_count)
        recover_filesystem()

    crashed.recover_filesystem = recover_with_faults
    crashed.check_with_damage()


@pytest.fixture
def start_replicated_cluster(start_cluster):
    return functools.partial(start_cluster, osds=3, replicas=3, device_access=True)


@pytest.mark.timeout(1200)
def test_promises_hold_after_a_fixed_history(start_replicated_cluster):
    cluster = start_workload_cluster(start_replicated_cluster, 3)
    scenario = QuiescentScenario(cluster, random.Random(4), [*FEATURES, "fixed damage"], 3)
    scenario.run_until_crash()
    assert_promises_hold(CrashedCluster(scenario), seed=1, round_count=2)


@pytest.mark.timeout(1800)
def test_promises_hold_after_a_random_crash(start_replicated_cluster, feature_seed):
    crashed = create_crashed_cluster(start_replicated_cluster, feature_seed, False, FEATURES)
    assert_promises_hold(crashed, feature_seed, round_count=3)
