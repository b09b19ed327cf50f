"""A command that waits for a lost metadata PG before its job has started."""

from harness.process import wait_until
from test_snapshots_lost_clones import remove_pg


def count_timeouts(command):
    return command.log_path.read_text().count("waiting: cannot read object state_pointer")


def test_plan_continues_after_the_pg_is_recreated(cluster):
    cluster.fail_flushed_filesystem()
    location = {"pool": cluster.metadata_pool, "object": "state_pointer", "nspace": "nsrebuild"}
    pg = cluster.run_monitor_command("osd map", **location)["pgid"]
    remove_pg(cluster, pg)
    command = cluster.start_nsrebuild("plan")
    wait_until(lambda: count_timeouts(command), "plan waits for the PG")

    # The new PG's history must begin after the OSD map of the idle clients.
    for action in ("set", "unset"):
        cluster.run_tool("ceph", "osd", action, "noout")
    cluster.run_tool("ceph", "osd", "force-create-pg", pg, "--yes-i-really-mean-it")
    cluster.disconnect_rados()
    cluster.list_objects(cluster.metadata_pool)
    timeout_count = count_timeouts(command)
    assert command.wait(timeout=400) == 0, command.log_path.read_text()
    # Only the attempt that was under way can still time out.
    assert count_timeouts(command) <= timeout_count + 1, command.log_path.read_text()
