"""One of three OSDs is down for good, and the two others lack an object that their PG's statistics count.

Ceph repairs no undersized PG, so a refusal that asks for `ceph pg repair` has no way forward.
"""

import pytest

from harness.objects import format_object_name
from harness.pgs import stop_osd, wait_until_peered
from test_damaged_tables import create_filesystem
from test_replica_copies import locate_object, restart_after_edits


@pytest.mark.parametrize("removes_copies", [False, True], ids=["control", "removed_copies"])
def test_undersized_data_pg_with_a_wrong_count_is_recovered(start_cluster, removes_copies):
    cluster, expected = create_filesystem(start_cluster, {"/lost": 6})
    name = format_object_name(expected["/lost/sample-00003"].inode)
    _, (*remaining_osds, failed_osd) = locate_object(cluster, name, cluster.data_pool)
    for osd in remaining_osds if removes_copies else []:
        restart_after_edits(cluster, osd, [(name, "remove")], cluster.data_pool)
    stop_osd(cluster, failed_osd)
    wait_until_peered(cluster)
    result = cluster.recover_filesystem(expected_code=None)
    assert result.returncode == 0, f"the refusal asks for the repair of an undersized PG: {result.stderr}"
