"""A job must wait if `ceph health detail` omits PGs with unfound objects and ceph-mgr does not answer."""

import pytest

from harness.process import wait_until
from test_unfound_beyond_health_detail import create_unfound_objects
from test_unsafe_pools import has_health_check


@pytest.mark.parametrize("is_manager_killed", [True, False], ids=["killed", "control"])
def test_plan_waits_for_unfound_objects(start_cluster, is_manager_killed):
    conf = {"osd_pool_default_min_size": 1, "mgr_stats_period": 1, "mgr_tick_period": 1}
    conf["mon_health_max_detail"] = 1
    # With MGR_DOWN, the job would not query ceph-mgr. A grace above the host's uptime fails it in a loop.
    conf["mon_mgr_beacon_grace"] = 300
    cluster = start_cluster(osds=2, replicas=2, pgs=1, manager=True, conf=conf)
    create_unfound_objects(cluster)
    if is_manager_killed:
        cluster.stop_daemons("mgr")
    command = cluster.start_nsrebuild("plan")
    wait_until(
        lambda: command.poll() is not None or "unfound objects" in command.log_path.read_text(),
        "the command waits for the unfound objects or ends",
        timeout=240,
    )
    assert command.poll() is None, command.log_path.read_text()
    assert not has_health_check(cluster, "MGR_DOWN"), "mon_mgr_beacon_grace has expired during the test"
