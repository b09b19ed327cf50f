#!/usr/bin/python3
"""Repeats the feature workload's checks on a crash image, and prints what a verdict needs.

A problem of later use is printed with its frequency on the recovered and on stock copies. If the check
without damage fails, the crash is replayed a second time as a control, and each difference of the recovered
copy is printed uncorrected, with the fields in which either side contradicts the client's calls.
The exit code is 1 if a check fails.
"""

import argparse
import sys
import tempfile
from pathlib import Path

from harness.crash_image import load_crash_image
from harness.crashed_cluster import CHECK_NAMES, CrashedCluster
from harness.history_model import HistoryModel, list_model_mismatches
from harness.scenario import replay_without_dentry_check
from harness.tree import LOST_AND_FOUND, is_within, list_differences
from harness.views import VIEW_FIELDS, list_view_differences, read_views


def print_differences(recovered_views, replayed_views, model):
    for name in sorted(recovered_views.keys() ^ replayed_views.keys()):
        print(f"only {'recover' if name in recovered_views else 'replay'} has the snapshot {name}")
    for name in sorted(recovered_views.keys() & replayed_views.keys()):
        trees = recovered_views[name].tree, replayed_views[name].tree
        model_tree = model.get_tree(name, replayed_views[name].root)
        for path in sorted(trees[0].keys() | trees[1].keys()):
            entries = [{path: tree[path]} if path in tree else {} for tree in trees]
            differences = list_differences(*entries, VIEW_FIELDS)
            if not differences or is_within(path, LOST_AND_FOUND):
                continue
            print(*differences, sep="\n")
            if model_tree is not None:
                recovered, replayed = (
                    list_model_mismatches(tree.get(path), model_tree.get(path)) for tree in trees
                )
                print(f"  contradictions of the client's calls: recover {recovered}, replay {replayed}")


def print_stock_control(crashed):
    crashed.restore_checkpoint()
    replay_without_dentry_check(crashed.cluster)
    differences = list_view_differences(read_views(crashed.cluster), crashed.uncorrected_views)
    print(f"a second replay has {len(differences)} differences from the first:", *differences, sep="\n  ")
    print("differences of the recovered copy from the first replay:")
    options = crashed.scenario.options
    model = HistoryModel(options.history_path, options.root_count)
    print_differences(crashed.recovered_baseline.views, crashed.uncorrected_views, model)


def run_checks(scenario, check_names):
    """Returns whether all checks pass."""
    scenario.cluster.restore_checkpoint()
    crashed = CrashedCluster(scenario)
    names = [name for name in CHECK_NAMES if name in ("without_damage", *check_names)]
    failures = crashed.run_checks(names)
    print(*failures.values(), sep="\n\n")
    if "without_damage" in failures and crashed.recovered_baseline:
        print_stock_control(crashed)
    print(*(f"{name}: {'failed' if name in failures else 'passed'}" for name in names), sep="\n")
    return not failures


def repeat_crash():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("image_path", metavar="IMAGE", type=Path)
    parser.add_argument(
        "--check",
        action="append",
        choices=CHECK_NAMES,
        help="a check to run after without_damage, which the others need (default: all)",
    )
    parser.add_argument("--keep", action="store_true", help="keep the cluster's directory")
    arguments = parser.parse_args()
    scenario, seed = load_crash_image(arguments.image_path, Path(tempfile.mkdtemp(prefix="nsrebuild-")))
    print(f"seed {seed} with {', '.join(scenario.features)}, in {scenario.cluster.directory}")
    try:
        return run_checks(scenario, arguments.check or CHECK_NAMES)
    finally:
        scenario.cluster.destroy_cluster(arguments.keep)


if __name__ == "__main__":
    sys.exit(not repeat_crash())
