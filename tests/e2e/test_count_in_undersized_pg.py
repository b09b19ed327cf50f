"""One of three OSDs is down for good, and the two others lack an object that their PG's statistics count.

Ceph repairs no undersized PG, so a refusal that asks for `ceph pg repair` has no way forward.
"""

import pytest

from harness.faults import EXIT_REFUSED
from harness.objects import format_object_name
from harness.pgs import stop_osd, wait_until_peered
from test_damaged_tables import create_filesystem
from test_replica_copies import locate_object, restart_after_edits


def remove_copies(start_cluster, copy_count):
    """Removes the first `copy_count` copies of an object, and stops the third OSD."""
    cluster, expected = create_filesystem(start_cluster, {"/lost": 6})
    name = format_object_name(expected["/lost/sample-00003"].inode)
    pg_id, osds = locate_object(cluster, name, cluster.data_pool)
    for osd in osds[:copy_count]:
        restart_after_edits(cluster, osd, [(name, "remove")], cluster.data_pool)
    stop_osd(cluster, osds[2])
    wait_until_peered(cluster)
    return cluster, pg_id


@pytest.mark.parametrize(
    "copy_count, scan_path", [(0, "auto"), (2, "auto"), (2, "agent")], ids=["control", "device", "agent"]
)
def test_undersized_data_pg_with_a_wrong_count_is_recovered(start_cluster, copy_count, scan_path):
    cluster, pg_id = remove_copies(start_cluster, copy_count)
    result = cluster.recover_filesystem("--scan-path", scan_path, expected_code=None)
    assert result.returncode == 0, f"the refusal asks for the repair of an undersized PG: {result.stderr}"
    details = [
        record["detail"] for record in cluster.read_audit_log() if record["code"] == "replica-unreadable"
    ]
    detail = f"PG {pg_id}: an OSD is down, and the others lack 1 objects that its statistics count"
    assert (detail in details) == (copy_count > 0), details


def test_object_that_the_remaining_replica_has_is_refused(start_cluster):
    cluster, pg_id = remove_copies(start_cluster, 1)
    refusal = cluster.recover_filesystem(expected_code=EXIT_REFUSED).stderr
    assert f"of PG {pg_id}, whose statistics count" in refusal
