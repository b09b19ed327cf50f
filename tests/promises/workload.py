"""What every workload has: a cluster, an operator, agents, rounds and random faults."""

import contextlib
import functools
import random
import time

from harness import checks, faults
from promises.attached_cluster import AttachedCluster
from promises.commands import CommandFault, Operator
from promises.fault_targets import Agent, inject_random_faults, list_daemons, run_threads
from promises.record import EventLog


def make_worker_options(max_ops):
    return "--threads", 2, "--max-ops", max_ops


class Workload:
    """`options` are those of promises.main. A subclass has _prepare_rounds and _run_round."""

    def __init__(self, options):
        self._options = options
        self._random = random.Random(options.seed)
        self._log = EventLog(options.record_directory, "operator")
        self._cluster = AttachedCluster(options.conf, options.record_directory)
        faults.enable_shim(self._cluster)
        self._operator = Operator(self._cluster, self._log, options.has_remote_agents)
        self._osds = list_daemons(self._cluster, self._log, options.lab_directory, "osd")

    def run_rounds(self):
        options = self._options
        self._log.add_event("workload", name=options.workload)
        try:
            self._prepare_rounds()
            self._random.getrandbits(options.skipped_bits)
            deadline = time.monotonic() + options.seconds
            round_index = options.first_round
            while round_index < options.first_round + options.rounds or time.monotonic() < deadline:
                self._log.round_index = round_index
                self._run_round()
                round_index += 1
            self._log.add_event("complete")
        finally:
            self._cluster.destroy_cluster(keep_directory=True)

    def _start_agents(self, agent_count, max_ops):
        self._stop_agents()
        options = self._operator.worker_options = make_worker_options(max_ops)
        for index in range(agent_count):
            self._operator.agents.append(Agent(self._cluster, self._log, f"agent{index}", options))

    def _start_workers(self, max_ops):
        """Replaces this host's agents. Every fifth round has none."""
        agent_count = self._random.randint(1, self._options.agents) if self._log.round_index % 5 else 0
        self._start_agents(agent_count, max_ops)

    def _stop_agents(self):
        while self._operator.agents:
            self._operator.agents.pop().stop_process()

    def _choose_fault(self, triggers, kind=""):
        delay = self._random.choice([0, 0, self._random.uniform(0, 0.3)])
        return CommandFault(self._random.choice(triggers), delay, kind)

    @contextlib.contextmanager
    def _inject_process_faults(self, other_targets=()):
        """Each agent, one of the OSDs and one of `other_targets` may fail at the same time."""
        groups = [*([agent] for agent in self._operator.agents), other_targets, self._osds]
        injectors = [
            functools.partial(
                inject_random_faults, fault_targets, self._options.mean_gap, self._random.random()
            )
            for fault_targets in filter(None, groups)
        ]
        with run_threads(injectors):
            yield

    def _record_usability(self):
        """Removes every file."""
        try:
            checks.assert_scrub_clean(self._cluster)
            checks.assert_no_inode_reuse(self._cluster, {})
            checks.assert_tree_removable(self._cluster)
            problem = None
        except (AssertionError, OSError) as error:
            problem = repr(error)
        self._log.add_event("usability", problem=problem)
