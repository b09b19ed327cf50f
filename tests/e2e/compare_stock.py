"""Runs Ceph's own tools and nsrebuild on the damage in cases/. Prints one JSON line per case.

    PYTHONPATH=bench /usr/bin/python3 tests/e2e/compare_stock.py [CASE...]

Every method starts from a copy of the same damaged cluster. docs/comparison.md summarizes the output.
"""

import contextlib
import functools
import json
import sys
from concurrent.futures import ProcessPoolExecutor

from stock_procedure import CONFIRMATION, StockProcedure

from cases import CASES
from harness.checks import assert_link_counts, run_scrub
from harness.cluster import Cluster
from harness.process import wait_until
from harness.tree import DATA_FIELDS, list_differences
from test_cases import KEPT_FIELDS, build_case, select_kept_attributes, split_lost_and_found, summarize_files

PARALLEL_CASE_COUNT = 4
TIMEOUT = 200


def replay_journals(cluster, _):
    cluster.start_replay()


def reset_damaged_tables(cluster):
    """Ceph's documentation advises these resets only for a missing table or a corrupt purge queue."""
    for rank in range(cluster.rank_count):
        role = f"{cluster.filesystem_name}:{rank}"
        for table, object_name in (("inode", f"mds{rank}_inotable"), ("snap", "mds_snaptable")):
            if object_name not in cluster.list_objects(cluster.metadata_pool):
                cluster.run_tool("cephfs-table-tool", role, "reset", table)
        command = ("cephfs-journal-tool", f"--rank={role}", "--journal=purge_queue", "journal")
        if "integrity: OK" not in cluster.run_tool(*command, "inspect", expected_code=None).stdout:
            cluster.run_tool(*command, "reset", "--force")


def run_stock_procedure(cluster, result, **options):
    procedure = StockProcedure(cluster.conf_path, cluster.filesystem_name, 2, timeout=TIMEOUT, **options)
    result["failed_commands"] = procedure.failed_commands
    reset_damaged_tables(cluster)
    procedure.recover_filesystem()
    if wait_for_damaged_ranks(cluster) == [1]:
        # The tools recreate only the mdsdir of rank 0, so an operator goes on with that rank alone.
        result["failed_commands"].append("rank 1 does not start")
        cluster.fail_filesystem()
        cluster.run_tool("ceph", "fs", "reset", cluster.filesystem_name, CONFIRMATION)
        cluster.rank_count = 1


def run_nsrebuild(cluster, _):
    cluster.recover_filesystem()


# From the least invasive to the most.
STOCK_METHODS = {
    "replay": replay_journals,
    "data-scan": run_stock_procedure,
    "data-scan --force-corrupt": functools.partial(run_stock_procedure, overwrites_corrupt_metadata=True),
    "data-scan with scan_frags": functools.partial(
        run_stock_procedure, overwrites_corrupt_metadata=True, runs_scan_frags=True
    ),
}


def wait_for_damaged_ranks(cluster):
    """Returns an empty list if all ranks become active."""
    wait_until(
        lambda: cluster.get_mds_map()["damaged"] or len(cluster.get_active_daemons()) == cluster.rank_count,
        "all MDS ranks are active",
    )
    return cluster.get_mds_map()["damaged"]


def wait_for_ranks(cluster):
    assert not wait_for_damaged_ranks(cluster), "a rank is damaged"


def scrub_filesystem(cluster, repair_count):
    """Returns what a scrub still reports after `repair_count` scrubs with `repair`."""
    paths = ["/", *(f"~mds{rank}" for rank in range(cluster.rank_count))]
    for _ in range(repair_count):
        run_scrub(cluster, paths, ["repair"], TIMEOUT)
        cluster.flush_journals()
    if repair_count > 0:
        # A restart empties the damage table, and shows whether the repairs were stored.
        cluster.fail_filesystem()
        cluster.start_replay()
        wait_for_ranks(cluster)
    cluster.list_mds_problems()
    cluster.skip_mds_logs()
    run_scrub(cluster, paths, timeout=TIMEOUT)
    return cluster.list_mds_problems()


def list_tree_problems(cluster, expectation, result):
    whole_tree = cluster.snapshot_tree()
    tree, lost = split_lost_and_found(whole_tree)
    result["lost_and_found"] = sorted(path for path, entry in lost.items() if not entry.is_directory)
    problems = set(list_differences(tree, expectation.tree, DATA_FIELDS))
    problems.update(
        list_differences(
            select_kept_attributes(tree, expectation),
            select_kept_attributes(expectation.tree, expectation),
            KEPT_FIELDS,
        )
    )
    # Purging a deleted file is correct too.
    if "deleted" not in expectation.codes:
        problems.update(
            f"not in lost+found: {path!r}"
            for path, entry in (expectation.lost_found or {}).items()
            if (entry.inode, entry.content) not in summarize_files(lost)
        )
    try:
        assert_link_counts(whole_tree)
    except AssertionError as error:
        problems.add(str(error))
    return sorted(problems)


def evaluate_method(cluster, expectation, method, repair_count):
    """`problems` is empty and `error` is absent if the result is the expected one."""
    cluster.restore_checkpoint()
    cluster.fail_filesystem()
    result = {"step": "tools", "problems": []}
    rank_count = cluster.rank_count
    try:
        method(cluster, result)
        result["step"] = "start"
        wait_for_ranks(cluster)
        result["step"] = "scrub"
        result["problems"] += [f"scrub: {line}" for line in scrub_filesystem(cluster, repair_count)]
        result["step"] = "read"
        result["problems"] += list_tree_problems(cluster, expectation, result)
        result["step"] = "further check"
        if expectation.check_further:
            with cluster.mount_client() as client:
                expectation.check_further(client)
        del result["step"]
    except Exception as error:
        result["error"] = f"{error!r:.600}"
    cluster.rank_count = rank_count
    return result


def run_case(name):
    with contextlib.ExitStack() as stack:

        def start_cluster(**options):
            cluster = Cluster(**options)
            stack.callback(cluster.destroy_cluster)
            return cluster

        cluster, expectation = build_case(start_cluster, name)
        cluster.save_checkpoint()
        results = {"case": name, "nsrebuild": evaluate_method(cluster, expectation, run_nsrebuild, 0)}
        for method_name, method in STOCK_METHODS.items():
            result = results[method_name] = evaluate_method(cluster, expectation, method, 2)
            if not result["problems"] and "error" not in result:
                break
        return results


if __name__ == "__main__":
    with ProcessPoolExecutor(PARALLEL_CASE_COUNT) as executor:
        for case_results in executor.map(run_case, sys.argv[1:] or CASES):
            print(json.dumps(case_results), flush=True)
