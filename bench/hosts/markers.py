#!/usr/bin/python3
"""Sets, awaits and prints markers in the monitors' key-value store, so that hosts can wait for one another.

The `ceph` program downloads all command descriptions on each call, which 1,000 hosts cannot repeat in a loop.
"""

import argparse
import json
import time
from collections.abc import Callable
from typing import Any

import rados

KEY_PREFIX = "stand-in/"
POLL_SECONDS = 3


def run_monitor_command(cluster: rados.Rados, prefix: str, **arguments: Any) -> Any:
    command = json.dumps({"prefix": prefix, "format": "json", **arguments})
    result, output, message = cluster.mon_command(command, b"")
    if result != 0:
        raise RuntimeError(f"{command} failed with errno {-result}: {message}")
    return json.loads(output) if output.strip() else None


def connect_cluster() -> Any:
    return rados.Rados(conffile="", conf={"rados_mon_op_timeout": "300"})


def query_markers(cluster: rados.Rados, prefix: str) -> dict[str, str]:
    values = run_monitor_command(cluster, "config-key dump", key=KEY_PREFIX + prefix)
    return {key.removeprefix(KEY_PREFIX): value for key, value in values.items()}


def read_markers(prefix: str) -> dict[str, str]:
    with connect_cluster() as cluster:
        return query_markers(cluster, prefix)


def set_marker(name: str, value: str = "") -> bool:
    """Returns False, and changes nothing, if the marker was already set to `value`."""
    with connect_cluster() as cluster:
        if query_markers(cluster, name).get(name) == value:
            return False
        run_monitor_command(cluster, "config-key set", key=KEY_PREFIX + name, val=value)
        return True


def wait_for_marker(name: str) -> str:
    with connect_cluster() as cluster:
        while (value := query_markers(cluster, name).get(name)) is None:
            time.sleep(POLL_SECONDS)
        return value


def main() -> None:
    actions: dict[str, Callable[[str], object]] = {
        "set": set_marker,
        "wait": wait_for_marker,
        "print": read_markers,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=actions, help="print takes a prefix of names")
    parser.add_argument("name")
    arguments = parser.parse_args()
    print(json.dumps(actions[arguments.action](arguments.name)))


if __name__ == "__main__":
    main()
