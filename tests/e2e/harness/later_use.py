"""Judges the use of a recovered filesystem by a client-side model, with stock copies as controls."""

import collections
import dataclasses
import re
import traceback

from harness import stock_defects
from harness.model import Model, read_large_files
from harness.scenario import CEPH_FAILURES
from harness.views import HEAD, list_view_differences, mask_new_values, read_views

COMMAND_TIMEOUT = 60
# After a problem, each copy is used up to REPEAT_COUNT more times. The problem counts if it recurs
# MIN_RECURRENCE_COUNT times, and STOCK_RUN_WEIGHT more for each stock run that has it. If it is equally
# likely on both copies, the probability of that is below 1%.
REPEAT_COUNT = 5
MIN_RECURRENCE_COUNT = 3
STOCK_RUN_WEIGHT = 2


@dataclasses.dataclass(frozen=True)
class Baseline:
    """The state of one copy before later use."""

    views: dict
    large_files: dict


@dataclasses.dataclass
class LaterResult:
    problems: list  # Their descriptions, relative to the recovered copy's Baseline.
    has_own_problem: bool  # Relative to the Baseline of the copy that was used.
    is_complete: bool = True  # False if an error ended the run.


@dataclasses.dataclass
class Verdict:
    recovered_results: list
    stock_results: list
    own_keys: set  # Of the problems that count against `recover`.

    def format_frequency(self, key, results):
        runs = select_comparable_runs(results, self.recovered_results[0])
        frequency = f"{sum(key in map(make_problem_key, run.problems) for run in runs)}/{len(runs)}"
        early_count = len(results) - len(runs)
        return f"{frequency} and {early_count} ended by an error" if early_count else frequency

    def list_problems(self, is_own):
        """Returns the first run's problems that count or do not count, with the frequency on each copy."""
        return [
            f"{problem} [recovered {self.format_frequency(key, self.recovered_results)},"
            f" stock {self.format_frequency(key, self.stock_results)}]"
            for problem in self.recovered_results[0].problems
            if ((key := make_problem_key(problem)) in self.own_keys) == is_own
        ]


def select_comparable_runs(results, first_result):
    """Returns the `results` that can have the problems of `first_result`.

    A run that an error ends early has not compared the views, so it can have only another error.
    """
    return [result for result in results if result.is_complete or not first_result.is_complete]


def read_baseline(cluster):
    views = read_views(cluster)
    return Baseline(views, read_large_files(cluster, views[HEAD].tree))


def remove_run_details(description):
    """Drops inode numbers, and the time and the addresses of a log line."""
    return re.sub(r" \(-?[0-9a-f]+\)|^mds\.\S+ \S+ \S+|0x[0-9a-f]+", "", description)


def make_problem_key(description):
    """Also drops the values after a path, and the lines after the first."""
    return remove_run_details(re.sub(r"(?s)(?<=') \(-?[0-9a-f]+\).*|\n.*", "", description))


def judge_later_use(use_recovered_copy, use_stock_copy):
    """Each argument returns a LaterResult. Both are called at least once. Returns a Verdict.

    A problem of the first run counts if it recurs far more often than stock copies have it with its values.
    """
    results, stock_results = [use_recovered_copy()], [use_stock_copy()]

    def list_candidate_keys():
        variants = collections.defaultdict(set)
        for problem in (problem for result in results for problem in result.problems):
            variants[make_problem_key(problem)].add(remove_run_details(problem).partition("\n")[0])
        stock_variants = [
            {remove_run_details(problem).partition("\n")[0] for problem in result.problems}
            for result in stock_results
        ]
        refuting_keys = [
            set(map(make_problem_key, result.problems))
            for result in select_comparable_runs(results, results[0])
        ]
        return {
            key
            for key in map(make_problem_key, results[0].problems)
            if sum(key not in keys for keys in refuting_keys)
            + STOCK_RUN_WEIGHT * sum(not variants[key].isdisjoint(run) for run in stock_variants)
            <= REPEAT_COUNT - MIN_RECURRENCE_COUNT
        }

    for _ in range(REPEAT_COUNT):
        if list_candidate_keys():
            results.append(use_recovered_copy())
        if list_candidate_keys():
            stock_results.append(use_stock_copy())
    return Verdict(results, stock_results, list_candidate_keys())


def list_model_differences(baseline, calls, views, start_time):
    model = Model(baseline.views, baseline.large_files)
    model.apply_calls(calls)
    actual, expected = (
        mask_new_values(value, baseline.views, start_time) for value in (views, model.build_views())
    )
    for path, entry in expected[HEAD].tree.items():
        if entry.inode in model.reintegration_directories and path in actual[HEAD].tree:
            if actual[HEAD].tree[path].mtime == "new":
                expected[HEAD].tree[path] = dataclasses.replace(entry, mtime="new", ctime="new")
    return model.problems + list_view_differences(actual, expected)


def describe_error(error):
    """The first line has the operation and the failed assertion of an MDS, and is equal across runs."""
    functions = " > ".join(frame.name for frame in traceback.extract_tb(error.__traceback__)[1:3])
    assertion = re.search(r"FAILED ceph_assert.*|", str(error))[0]
    return f"{type(error).__name__} in {functions} {assertion}\n{error!s:.1200}"


def run_later_use(scenario, start_filesystem, start_time, recovered_baseline, own_baseline):
    """Returns a LaterResult."""
    cluster = scenario.cluster
    cluster.mds_command_timeout = COMMAND_TIMEOUT
    try:
        start_filesystem()
        views = scenario.run_later_use()
        problems = cluster.list_mds_problems()
        # With snapshots, the MDS itself leaves stale backtraces.
        problems += [
            f"damage entry: {entry['damage_type']} {entry.get('path')}"
            for _, entry in stock_defects.list_damage_entries(cluster)
            if entry["damage_type"] != "backtrace" or not scenario.options.has_snapshots
        ]
    except CEPH_FAILURES as error:
        return LaterResult([describe_error(error)], has_own_problem=True, is_complete=False)
    finally:
        del cluster.mds_command_timeout
    differences, own_differences = (
        list_model_differences(baseline, scenario.later_calls, views, start_time)
        for baseline in (recovered_baseline, own_baseline)
    )
    return LaterResult(differences + problems, has_own_problem=bool(own_differences + problems))
