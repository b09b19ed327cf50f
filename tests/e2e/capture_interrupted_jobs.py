"""Captures half-done jobs in this build's stored formats, for test_job_replacement.py.

The archive has one directory per state, with a `rados export` of each pool and the expected tree:
  rolling-back  `plan --restart` was killed after it had restored the journals
  publishing    moves are half done, and a mount has created and removed files
  reopening     after the same mount operations, `publish` was killed while it reset the journals
  replaced      like `publishing`, after `plan --restart`
"""

import argparse
import json
import tarfile
from pathlib import Path

from capture_golden_jobs import save_state
from harness import faults, golden
from harness.cluster import Cluster
from harness.interrupted_jobs import create_lost_renames, describe_tree, publish_source, write_through_mount


def capture_state(cluster, directory):
    state = directory.name
    tree = create_lost_renames(cluster, golden.fail_at_fixed_epoch)
    cluster.run_nsrebuild("plan")
    if state == "rolling-back":
        cluster.run_nsrebuild("publish", "--yes", "--keep-offline")
        faults.start_until_logged(
            cluster, "roll_back.plan_system_objects accepts", "plan", "--restart"
        ).kill()
    elif state == "reopening":
        write_through_mount(cluster, tree)
        faults.start_until_logged(cluster, "write_system_objects accepts", "publish", "--yes").kill()
    else:
        publish_source(cluster, tree)
        write_through_mount(cluster, tree)
    if state == "replaced":
        cluster.run_nsrebuild("plan", "--restart")
    save_state(cluster, directory, has_job=False)
    cluster.run_tool("rados", "--pool", golden.STATE_POOL, "export", directory / golden.STATE_POOL)
    (directory / "answers.json").write_text(json.dumps(describe_tree(tree), indent=1))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("archive", type=Path, help="the .tar.xz file to create; it must not exist")
    with tarfile.open(parser.parse_args().archive, "x:xz") as archive:
        for state in ("rolling-back", "publishing", "reopening", "replaced"):
            cluster = Cluster()
            try:
                capture_state(cluster, cluster.directory / state)
                archive.add(cluster.directory / state, arcname=state)
            finally:
                cluster.destroy_cluster()


if __name__ == "__main__":
    main()
