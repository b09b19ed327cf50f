"""Runs Ceph's own procedure on the damage in cases/. Prints one JSON line per case for docs/comparison.md.

    PYTHONPATH=bench /usr/bin/python3 tests/e2e/compare_stock.py [CASE...]
"""

import contextlib
import json
import sys
from concurrent.futures import ProcessPoolExecutor

from stock_procedure import StockProcedure

from cases import CASES
from harness.checks import run_scrub
from harness.cluster import Cluster
from harness.tree import DATA_FIELDS, list_differences
from test_cases import build_case, split_lost_and_found, summarize_files


def describe_stock_result(cluster, expectation):
    """Returns the first thing that an operator would find wrong."""
    procedure = StockProcedure(cluster.conf_path, "cephfs", 2, timeout=200)
    step = "procedure"
    try:
        procedure.recover_filesystem()
        step = "start"
        cluster.wait_until_active()
        step = "scrub"
        run_scrub(cluster, ["/"], ["repair"])
        step = "read"
        tree, lost = split_lost_and_found(cluster.snapshot_tree())
        differences = list_differences(tree, expectation.tree, DATA_FIELDS)
        if expectation.lost_found:
            found = summarize_files(lost)
            differences += [
                f"not in lost+found: {file}"
                for file in summarize_files(expectation.lost_found)
                if file not in found
            ]
        step = "further check"
        if expectation.check_further and not differences:
            expectation.check_further(cluster.mount_client())
        return {"failed_commands": procedure.failed_commands, "differences": differences}
    except Exception as error:
        return {"failed_commands": procedure.failed_commands, "failed_step": step, "error": f"{error!r:.400}"}


def run_case(name):
    with contextlib.ExitStack() as stack:

        def start_cluster(**options):
            cluster = Cluster(**options)
            stack.callback(cluster.destroy_cluster)
            return cluster

        return {"case": name, **describe_stock_result(*build_case(start_cluster, name))}


if __name__ == "__main__":
    with ProcessPoolExecutor(8) as executor:
        for result in executor.map(run_case, sys.argv[1:] or CASES):
            print(json.dumps(result), flush=True)
