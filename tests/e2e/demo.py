"""`make demo`: damages a throwaway Ceph cluster, recovers it, and checks the result through a real client."""

import argparse
import json
import signal
import stat
import subprocess
import sys
import time

from harness import checks
from harness.cluster import Cluster
from harness.process import NSREBUILD, wait_until
from harness.tree import LOST_AND_FOUND, is_within

RANK_COUNT = 4
AGENT_COUNT = 3


def print_step(text):
    print(f"\n==> {text}", flush=True)


def query_lab(cluster, command, *arguments, **options):
    return json.loads(
        cluster.run_lab(command, "--format", "json", *arguments, timeout=3600, **options).stdout
    )


def inspect_tree(client):
    """Returns the number of files, and the number of those in lost+found."""
    entries = client.walk_tree()
    files = {status.st_ino: path for path, status in entries if stat.S_ISREG(status.st_mode)}
    for inode, path in files.items():
        # The generator fills each object with lines of the object's name.
        content = client.read_file(path, length=512).rstrip(b"\0")
        assert (f"{inode:x}.00000000\n".encode() * 512).startswith(content), f"wrong content in {path}"
    return len(files), sum(is_within(path, LOST_AND_FOUND) for path in files.values())


def describe_state(cluster):
    """Returns one column of the summary."""
    violations = query_lab(cluster, "check", expected_code=None)["violations"]
    return {
        "MDS ranks active": len(cluster.get_active_daemons()),
        "MDS ranks marked damaged": len(cluster.get_mds_map()["damaged"]),
        "Entries missing from their directory": violations.get("missing_entry", 0),
        "All differences from the expected tree": sum(violations.values()),
    }


def damage_filesystem(cluster):
    damage = query_lab(cluster, "damage")["damage"]
    print(
        ", ".join(
            f"{name.replace('_', ' ')}: {count}" for name, count in damage.items() if count and name != "seed"
        )
    )
    cluster.run_monitor_command("fs set", fs_name=cluster.filesystem_name, var="joinable", val="true")
    wait_until(
        lambda: len(cluster.get_mds_map()["damaged"]) >= damage["destroyed_journals"],
        "ranks are marked damaged",
    )
    print(cluster.run_tool("ceph", "health").stdout, end="")


def run_demo(cluster, object_count):
    print_step(f"Generating a namespace of about {object_count:,} objects")
    namespace = query_lab(cluster, "generate", "--objects", object_count)["namespace"]
    print(f"{namespace['files']:,} files in {namespace['directories']:,} directories")

    print_step("Damaging it, and letting the MDS daemons try to start")
    damage_filesystem(cluster)
    before = describe_state(cluster)

    print_step("ceph fs fail cephfs && nsrebuild recover --fs cephfs --yes")
    cluster.fail_filesystem()
    cluster.start_agents(AGENT_COUNT)
    cluster.skip_mds_logs()
    start_time = time.monotonic()
    subprocess.run([NSREBUILD, "recover", "--fs", "cephfs", "--yes"], env=cluster.environment, check=True)
    recovery_seconds = time.monotonic() - start_time
    after = describe_state(cluster)
    assert after["All differences from the expected tree"] == 0, after

    print_step("Reading every file through a real client, and scrubbing without repair")
    with cluster.mount_client() as client:
        client.timeout = 3600
        file_count, lost_file_count = inspect_tree(client)
    assert file_count == namespace["files"], f"the client found {file_count} of {namespace['files']} files"
    checks.assert_scrub_clean(cluster)

    print_step("Summary")
    print(f"{'':40}{'before':>10}{'after':>10}")
    for name in before:
        print(f"{name:40}{before[name]:>10,}{after[name]:>10,}")
    print(f"{'Files that a client can read':40}{'no mount':>10}{file_count:>10,}")
    print(f"{'  of which in lost+found':40}{'':>10}{lost_file_count:>10,}")
    print(f"\nRecovered in {recovery_seconds:.1f} s. The scrub found no damage.")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--objects", type=int, default=30000, help="size of the namespace (default: %(default)s)"
    )
    object_count = parser.parse_args().objects
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    print_step(f"Starting Ceph on loopback: 3 OSDs, {RANK_COUNT} MDS ranks")
    cluster = Cluster(ranks=RANK_COUNT, osds=3)
    try:
        run_demo(cluster, object_count)
    finally:
        cluster.destroy_cluster()
        print("The cluster is stopped and deleted.")


if __name__ == "__main__":
    main()
