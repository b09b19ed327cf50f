#!/usr/bin/python3
"""Prints the memory, CPU time and OSD operations of a workload at each size, on a loopback cluster."""

import argparse
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))

from harness import large_workloads  # noqa: E402
from harness.cluster import Cluster  # noqa: E402

WORKLOADS = {
    "removals": large_workloads.run_removals,
    "lost-inodes": large_workloads.run_lost_inodes,
    "hard-links": large_workloads.run_hard_links,
    "large-file": large_workloads.run_large_file,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("sizes", type=int, nargs="+", help="files, links, or terabytes")
    options = parser.parse_args()
    print("| Size | Step | MiB | CPU s | Wall s | OSD operations |\n|---|---|---|---|---|---|")
    for size in options.sizes:
        cluster = Cluster(pgs=32)
        try:
            for step, cost in WORKLOADS[options.workload](cluster, size).items():
                print("", size, step, *vars(cost).values(), "", sep=" | ", flush=True)
        finally:
            cluster.destroy_cluster()


if __name__ == "__main__":
    main()
