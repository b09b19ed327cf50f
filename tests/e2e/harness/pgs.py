"""The state of a cluster's PGs, and the actions that need it to have settled."""

import json

from harness.process import wait_until


def query_pg(cluster, pg_id):
    """Returns the output of `ceph pg query`, which fails while the PG moves to a new primary."""

    def try_query():
        # A failed command does not make librados fetch a newer map.
        cluster.connect_rados().wait_for_latest_osdmap()
        command = json.dumps({"prefix": "query", "pgid": pg_id, "format": "json"})
        code, output, _ = cluster.connect_rados().pg_command(pg_id, command, b"")
        return code == 0 and json.loads(output)

    return wait_until(try_query, f"PG {pg_id} answers a query")


def list_pg_ids(cluster):
    pools = cluster.run_monitor_command("osd dump")["pools"]
    return [f"{pool['pool']}.{index:x}" for pool in pools for index in range(pool["pg_num"])]


def has_state(pg, *states):
    return set(states) <= set(pg["state"].split("+"))


def is_current(cluster, pg_id, up_osds, epoch):
    """Whether a state from `epoch` with `up_osds` follows the last start, stop or move of the PG's OSDs."""
    osds = cluster.run_monitor_command("osd dump")["osds"]
    start_epochs = [osd["up_from"] for osd in osds if osd["osd"] in up_osds]
    return up_osds == cluster.run_monitor_command("pg map", pgid=pg_id)["up"] and epoch >= max(start_epochs)


def wait_until_peered(cluster):
    """Waits until every PG is active with the OSDs that are up."""

    def has_peered(pg_id):
        pg = query_pg(cluster, pg_id)
        # The first epoch of the interval for which `state` holds.
        epoch = pg["info"]["history"]["same_interval_since"]
        return has_state(pg, "active") and is_current(cluster, pg_id, pg["up"], epoch)

    for pg_id in list_pg_ids(cluster):
        wait_until(lambda: has_peered(pg_id), f"PG {pg_id} has peered")


def stop_osd(cluster, osd_id):
    """Kills the OSD and marks it down, once the PGs have peered. They could not become active otherwise."""
    wait_until_peered(cluster)
    cluster.stop_daemons(f"osd.{osd_id}")
    cluster.run_monitor_command("osd down", ids=[str(osd_id)])


def mark_unfound_lost(cluster, pg_id, action):
    """`action` is "delete" or "revert". The primary refuses both until it has probed every other OSD."""
    wait_until(lambda: "unfound" in query_pg(cluster, pg_id)["state"], f"PG {pg_id} has unfound objects")
    cluster.run_daemon_command("pg", pg_id, "mark_unfound_lost", action)


def list_reported_pgs(cluster):
    """Returns the statistics that ceph-mgr has, by PG id. They lag behind the OSDs by seconds."""
    output = cluster.run_daemon_command("pg", "ls", "--format", "json")
    return {pg["pgid"]: pg for pg in json.loads(output).get("pg_stats", [])}


def wait_until_reported_clean(cluster):
    """Waits until ceph-mgr, and then the monitors, know that every PG is clean on its current OSDs."""

    def has_manager_report():
        pgs = list_reported_pgs(cluster)
        return pgs.keys() == set(list_pg_ids(cluster)) and all(
            has_state(pg, "active", "clean")
            and is_current(cluster, pg_id, pg["up"], int(pg["reported_epoch"]))
            for pg_id, pg in pgs.items()
        )

    def has_monitor_report():
        states = cluster.run_monitor_command("status")["pgmap"]["pgs_by_state"]
        clean_count = sum(state["count"] for state in states if "active+clean" in state["state_name"])
        return clean_count == len(list_pg_ids(cluster))

    wait_until(has_manager_report, "ceph-mgr reports every PG as clean", interval=0.5)
    wait_until(has_monitor_report, "the monitors report every PG as clean")
