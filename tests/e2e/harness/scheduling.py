"""A pytest plugin that chooses the order in which the parallel workers run the tests."""

import zlib

import pytest
from xdist.scheduler import LoadScheduling

DURATIONS_KEY = "nsrebuild/durations"
# A worker starts a test only when it has the next one too.
QUEUE_LENGTH = 2
# A test starts early enough to end with the others even if it takes this multiple of its recorded duration.
DURATION_MARGIN = 2


def sort_tests(test_ids, durations, worker_count):
    """Returns the indexes of `test_ids` in a pseudorandom order in which no long test starts late.

    Tests of one file need the same resources, and the longest tests need the most CPU. In the order of
    collection or of duration they would overload the host together.
    """
    total_duration = max(sum(durations.get(test_id, 0) for test_id in test_ids) / worker_count, 1)

    def compute_start_time(index):
        latest_start_time = total_duration - DURATION_MARGIN * durations.get(test_ids[index], 0)
        return latest_start_time * zlib.crc32(test_ids[index].encode())

    return sorted(range(len(test_ids)), key=compute_start_time)


class SingleTestScheduling(LoadScheduling):
    """Assigns one test at a time. LoadScheduling assigns up to half of a worker's share in advance."""

    def schedule(self):
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                return
            self.collection = next(iter(self.node2collection.values()))
            durations = self.config.cache.get(DURATIONS_KEY, {})
            self.pending[:] = sort_tests(self.collection, durations, len(self.nodes))
            for node in self.nodes:
                self._send_tests(node, 1)
        for node in self.nodes:
            self.check_schedule(node)

    def check_schedule(self, node, duration=0):
        if node.shutting_down:
            return
        self._send_tests(node, max(QUEUE_LENGTH - len(self.node2pending[node]), 0))
        if not self.pending:
            node.shutdown()


class SchedulingPlugin:
    def __init__(self):
        self._durations = {}

    @pytest.hookimpl(optionalhook=True)
    def pytest_xdist_make_scheduler(self, config, log):
        return SingleTestScheduling(config, log)

    def pytest_runtest_logreport(self, report):
        if report.when == "call":
            self._durations[report.nodeid] = report.duration

    def pytest_sessionfinish(self, session):
        cache = session.config.cache
        cache.set(DURATIONS_KEY, {**cache.get(DURATIONS_KEY, {}), **self._durations})
