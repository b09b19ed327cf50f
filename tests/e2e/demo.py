"""`make demo`: damages a throwaway Ceph cluster, recovers it, restores its users' access, and checks that."""

import argparse
import json
import posixpath
import signal
import stat
import subprocess
import sys
import time

from harness import checks
from harness.cluster import Cluster
from harness.process import BUILD_DIRECTORY, NSREBUILD, wait_until
from harness.tree import LOST_AND_FOUND, is_within

RANK_COUNT = 4
AGENT_COUNT = 3
REPORT_PATH = BUILD_DIRECTORY / "demo-report.html"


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


def read_ownerships(cluster):
    """Returns the owner, group and mode of each inode, as a client sees them."""
    with cluster.mount_client() as client:
        client.timeout = 3600
        return {
            status.st_ino: (status.st_uid, status.st_gid, status.st_mode) for _, status in client.walk_tree()
        }


def count_changed_ownerships(cluster, expected):
    actual = read_ownerships(cluster)
    return sum(actual[inode] != expected[inode] for inode in actual.keys() & expected.keys())


def read_locations(cluster):
    """Returns the parent's inode and the name of each inode but the root, parents first."""
    with cluster.mount_client() as client:
        client.timeout = 3600
        inodes = {path: status.st_ino for path, status in client.walk_tree()}
    return {
        inode: (inodes[posixpath.dirname(path)], posixpath.basename(path))
        for path, inode in inodes.items()
        if path != "/"
    }


def get_path(locations, inode):
    if inode not in locations:
        return ""
    parent, name = locations[inode]
    return f"{get_path(locations, parent)}/{name}"


def empty_lost_and_found(cluster, former_locations):
    """Moves each entry to its former directory. Returns the number of files that remain in lost+found."""
    locations = read_locations(cluster)
    with cluster.mount_client() as client:
        client.timeout = 3600
        for inode, (parent, name) in former_locations.items():
            source = get_path(locations, inode)
            if is_within(source, LOST_AND_FOUND):
                is_name_taken = (parent, name) in locations.values()
                locations[inode] = (parent, f"{name}.recovered" if is_name_taken else name)
                print(f"mv {source} {get_path(locations, inode)}")
                client.rename(source, get_path(locations, inode))
        return sum(stat.S_ISREG(status.st_mode) for _, status in client.walk_tree(LOST_AND_FOUND))


def run_visibly(cluster, command, *options):
    print_step(f"nsrebuild {command} --fs cephfs {' '.join(options)}")
    subprocess.run([NSREBUILD, command, "--fs", "cephfs", *options], env=cluster.environment, check=True)


def describe_state(cluster):
    """Returns one column of the summary."""
    violations = query_lab(cluster, "check", expected_code=None)["violations"]
    return {
        "MDS ranks active": len(cluster.get_active_daemons()),
        "MDS ranks marked damaged": len(cluster.get_mds_map()["damaged"]),
        "Entries missing from their directory": violations.get("missing_entry", 0),
        "All differences from the expected tree": sum(violations.values()),
    }


def has_replay_ended(mds_map):
    replayed_count = sum(daemon["state"] != "up:replay" for daemon in mds_map["info"].values())
    return len(mds_map["damaged"]) + replayed_count == RANK_COUNT


def damage_filesystem(cluster):
    damage = query_lab(cluster, "damage")["damage"]
    print(
        ", ".join(
            f"{name.replace('_', ' ')}: {count}" for name, count in damage.items() if count and name != "seed"
        )
    )
    cluster.run_monitor_command("fs set", fs_name=cluster.filesystem_name, var="joinable", val="true")
    wait_until(lambda: has_replay_ended(cluster.get_mds_map()), "every rank is damaged or has replayed")
    print(cluster.run_tool("ceph", "health").stdout, end="")


def explain_decision(cluster):
    inode = next(record["inode"] for record in cluster.read_audit_log() if record["code"] == "moved")
    print_step(f"nsrebuild explain --fs cephfs {inode}")
    print(cluster.run_nsrebuild("explain", inode).stdout, end="")


def run_demo(cluster, object_count):
    print_step(f"Generating a namespace of about {object_count:,} objects")
    namespace = query_lab(cluster, "generate", "--objects", object_count)["namespace"]
    print(f"{namespace['files']:,} files in {namespace['directories']:,} directories")
    cluster.replay_journals()
    ownerships, locations = read_ownerships(cluster), read_locations(cluster)
    run_visibly(cluster, "backup")

    print_step("Damaging it, and letting the MDS daemons try to start")
    cluster.fail_flushed_filesystem()
    damage_filesystem(cluster)
    before = describe_state(cluster)

    print_step(f"ceph fs fail cephfs, and starting {AGENT_COUNT} agents")
    cluster.fail_filesystem()
    cluster.start_agents(AGENT_COUNT)
    cluster.skip_mds_logs()
    start_time = time.monotonic()
    # A destroyed journal may have held sessions, but the only client has unmounted.
    run_visibly(cluster, "recover", "--yes", "--ambiguous-clients", "ignore")
    recovery_seconds = time.monotonic() - start_time
    after = describe_state(cluster)
    assert after["All differences from the expected tree"] == 0, after

    explain_decision(cluster)
    cluster.run_nsrebuild("report", "--output", REPORT_PATH)

    print_step("Reading every file through a real client")
    with cluster.mount_client() as client:
        client.timeout = 3600
        file_count, lost_file_count = inspect_tree(client)
    assert file_count == namespace["files"], f"the client found {file_count} of {namespace['files']} files"
    print(f"{file_count:,} files have the expected content")

    print_step("Scrubbing every rank, without repair")
    checks.assert_scrub_clean(cluster)

    locked_count = count_changed_ownerships(cluster, ownerships)
    run_visibly(cluster, "restore-attributes", "--backup", "latest", "--yes")
    remaining_count = count_changed_ownerships(cluster, ownerships)
    assert locked_count > 0 and remaining_count == 0, (locked_count, remaining_count)

    print_step("Moving the entries of lost+found back, as root does once their owners claim them")
    unclaimed_count = empty_lost_and_found(cluster, locations) if lost_file_count else 0
    assert unclaimed_count == 0, f"{unclaimed_count} files remain in lost+found"

    print_step("Summary")
    print(f"{'':40}{'before':>10}{'after':>10}")
    for name in before:
        print(f"{name:40}{before[name]:>10,}{after[name]:>10,}")
    print(f"{'Files that a client can read':40}{'no mount':>10}{file_count:>10,}")
    print(f"\nRecovered in {recovery_seconds:.1f} s. The scrub found no damage.")
    print(f"All {locked_count:,} inodes that had lost their owner, group and mode have them again.")
    print(f"All {lost_file_count:,} files that were in lost+found (cycles, collisions) are moved back.")
    print(f"The report for the filesystem's users is {REPORT_PATH}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--objects", type=int, default=10000, help="size of the namespace (default: %(default)s)"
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
