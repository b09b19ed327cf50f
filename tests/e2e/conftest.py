"""Fixtures and command-line options of the end-to-end tests."""

import ctypes
import re
import shutil
from pathlib import Path

import pytest

pytest.register_assert_rewrite("cases", "harness")

from harness.cluster import Cluster  # noqa: E402
from harness.crashes import list_crashed_processes, list_logged_crashes, record_processes  # noqa: E402
from harness.failure_reporting import FailureReportingPlugin  # noqa: E402
from harness.known_issues import mark_expected_failures  # noqa: E402
from harness.process import BUILD_DIRECTORY, run_program  # noqa: E402
from harness.scheduling import SchedulingPlugin  # noqa: E402

CLONE_NEWNET = 0x40000000


def pytest_addoption(parser):
    parser.addoption(
        "--generated-objects",
        type=int,
        default=100_000,
        help="the size of the generated namespace that is recovered (default: %(default)s)",
    )
    parser.addoption(
        "--directory-entries",
        type=int,
        default=16_000,
        help="the size of the large directory; an MDS splits it above 15,000 (default: %(default)s)",
    )
    parser.addoption(
        "--device-access",
        action="store_true",
        help="read the OSDs' devices unless a test sets device_access=False (default: only with True)",
    )
    parser.addoption(
        "--keep-failed",
        action="store_true",
        help="keep the directory of a failed test's cluster, for `nsrebuild-lab start`",
    )
    parser.addoption(
        "--fault-objects",
        type=int,
        default=8000,
        help="the size of the generated namespace in the fault tests (default: %(default)s)",
    )
    parser.addoption(
        "--device-scans",
        type=int,
        default=24,
        help="the scans of each configuration in test_device_reader.py (default: %(default)s)",
    )
    parser.addoption(
        "--seeds",
        default="0:3",
        metavar="FIRST:END",
        help="the seeds of the randomized tests, excluding END (default: %(default)s)",
    )
    parser.addoption(
        "--feature-seeds",
        default="0:0",
        metavar="FIRST:END",
        help="the seeds of test_feature_workload.py, whose crashes vary from run to run (default: none)",
    )
    parser.addoption(
        "--bit-flip-seeds",
        default="0:4",
        metavar="FIRST:END",
        help="the seeds of test_random_bit_flips.py; odd ones scan through librados (default: %(default)s)",
    )
    parser.addoption(
        "--require-snapshots",
        action="store_true",
        help="give every feature seed snapshots (default: three seeds in four)",
    )
    parser.addoption(
        "--crash-images",
        type=Path,
        default=BUILD_DIRECTORY / "crash-images",
        metavar="DIRECTORY",
        help="receives each feature seed's result and each failure's image (default: build/crash-images)",
    )


def pytest_configure(config):
    if hasattr(config, "workerinput"):
        return
    config.pluginmanager.register(FailureReportingPlugin(config))
    if config.pluginmanager.has_plugin("cacheprovider"):
        config.pluginmanager.register(SchedulingPlugin())


def pytest_generate_tests(metafunc):
    options = {"workload_seed": "seeds", "feature_seed": "feature_seeds", "bit_flip_seed": "bit_flip_seeds"}
    for fixture, option in options.items():
        if fixture in metafunc.fixturenames:
            metafunc.parametrize(fixture, range(*map(int, metafunc.config.getoption(option).split(":"))))


def pytest_collection_modifyitems(items):
    mark_expected_failures(items)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    if (yield).get_result().failed:
        item.has_failed = True


@pytest.fixture(scope="session", autouse=True)
def isolate_network():
    """Gives each worker its own loopback, if permitted, so that no cluster can take another one's ports."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0:
        run_program("ip", "link", "set", "lo", "up")


@pytest.fixture(autouse=True)
def nsrebuild_processes():
    """Fails the test if one of them has crashed."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        processes = record_processes(monkeypatch)
        yield processes
    assert list_crashed_processes(processes) == []


@pytest.fixture
def start_cluster(request):
    """A function with the parameters of Cluster. The logs of a failed test are saved in build/e2e-logs."""

    def destroy_cluster(cluster):
        crashes = list_logged_crashes(cluster.directory / "log", cluster.expected_aborts)
        has_failed = getattr(request.node, "has_failed", False) or bool(crashes)
        keep_directory = has_failed and request.config.getoption("keep_failed")
        try:
            if has_failed:
                log_directory = (
                    BUILD_DIRECTORY / "e2e-logs" / re.sub(r"\W+", "-", request.node.name).strip("-")
                )
                shutil.copytree(cluster.directory / "log", log_directory, dirs_exist_ok=True)
        finally:
            cluster.destroy_cluster(keep_directory)
        assert not crashes, "\n".join(crashes)

    def create_cluster(device_access=request.config.getoption("device_access"), **parameters):
        cluster = Cluster(**parameters)
        if not device_access:
            cluster.environment["NSREBUILD_DISABLE_DEVICE_ACCESS"] = "1"
        print(f"cluster directory: {cluster.directory}")
        request.addfinalizer(lambda: destroy_cluster(cluster))
        return cluster

    return create_cluster


@pytest.fixture
def cluster(start_cluster):
    """A new cluster with one OSD, one active MDS rank and one standby."""
    return start_cluster()
