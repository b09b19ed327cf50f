#!/usr/bin/python3
"""Sets, awaits and prints markers in the monitors' key-value store, so that hosts can wait for one another.

The `ceph` program downloads all command descriptions on each call, which 1,000 hosts cannot repeat in a loop.
"""

import argparse
import json
import time
from typing import Any

import rados

POLL_SECONDS = 3


def run_monitor_command(cluster: rados.Rados, prefix: str, **arguments: Any) -> Any:
    command = json.dumps({"prefix": prefix, "format": "json", **arguments})
    result, output, message = cluster.mon_command(command, b"")
    if result != 0:
        raise RuntimeError(f"{command} failed with errno {-result}: {message}")
    return json.loads(output) if output.strip() else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=("set", "wait", "print"), help="print takes a prefix of names")
    parser.add_argument("name")
    parser.add_argument("value", nargs="?", default="")
    arguments = parser.parse_args()
    key = f"stand-in/{arguments.name}"
    with rados.Rados(conffile="", conf={"rados_mon_op_timeout": "300"}) as cluster:
        if arguments.action == "set":
            run_monitor_command(cluster, "config-key set", key=key, val=arguments.value)
        elif arguments.action == "print":
            print(json.dumps(run_monitor_command(cluster, "config-key dump", key=key)))
        else:
            while not run_monitor_command(cluster, "config-key dump", key=key):
                time.sleep(POLL_SECONDS)


if __name__ == "__main__":
    main()
