#!/usr/bin/python3
"""Assigns the PGs of every pool of a lab cluster to its OSDs in turn, with pg-upmap entries.

CRUSH gives the fullest of 1,000 OSDs about twice the mean, and generation runs at the pace of that OSD.
Run this while the pools are empty.
"""

import argparse
import itertools
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import rados
from markers import run_monitor_command

# The monitors commit concurrent commands in one OSD map epoch.
CONCURRENT_COMMAND_COUNT = 2048
HEAVY_OSD_WEIGHT = 3


def list_mappings(osd_map: Any, heavy_osd_count: int) -> list[tuple[str, list[int]]]:
    osds = [osd["osd"] for osd in osd_map["osds"] if osd["up"]]
    primaries = itertools.cycle(
        list(range(len(osds))) + list(range(heavy_osd_count)) * (HEAVY_OSD_WEIGHT - 1)
    )
    mappings = []
    for pool in osd_map["pools"]:
        for pg_index, primary in zip(range(pool["pg_num"]), primaries):
            # Each pass over the OSDs has another stride, so that an OSD's PGs have different peers.
            stride = 1 + pg_index // len(osds) % max(1, (len(osds) - 1) // pool["size"])
            acting = [osds[(primary + replica * stride) % len(osds)] for replica in range(pool["size"])]
            mappings.append((f"{pool['pool']}.{pg_index:x}", acting))
    return mappings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--heavy-osds", type=int, default=0, help="number of OSDs with 3 times the primaries")
    arguments = parser.parse_args()
    with rados.Rados(conffile="", conf={"rados_mon_op_timeout": "300"}) as cluster:
        if not run_monitor_command(cluster, "config-key dump", key="nsrebuild/lab"):
            raise SystemExit("nsrebuild-lab did not create this cluster")
        run_monitor_command(cluster, "osd set-require-min-compat-client", version="luminous")
        mappings = list_mappings(run_monitor_command(cluster, "osd dump"), arguments.heavy_osds)

        def map_pg(mapping: tuple[str, list[int]]) -> None:
            run_monitor_command(cluster, "osd pg-upmap", pgid=mapping[0], id=mapping[1])

        with ThreadPoolExecutor(CONCURRENT_COMMAND_COUNT) as executor:
            list(executor.map(map_pg, mappings))


if __name__ == "__main__":
    main()
