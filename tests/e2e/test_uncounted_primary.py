"""The statistics of a split PG are estimates until its next scrub, so they prove no primary complete."""

import pytest

from harness.faults import EXIT_REFUSED
from test_missing_object_during_trimming import remove_object_from_primary
from test_uncounted_replica import split_pgs


@pytest.mark.parametrize("scan_path", ["auto", "agent"])
def test_file_that_only_the_primary_lacks_is_not_dropped(start_cluster, scan_path):
    conf = {"osd_scrub_invalid_stats": "false"}
    cluster = start_cluster(osds=3, replicas=3, pgs=1, manager=True, device_access=True, conf=conf)
    split_pgs(cluster, cluster.data_pool)
    remove_object_from_primary(cluster)
    result = cluster.run_nsrebuild("plan", "--scan-path", scan_path, expected_code=None)
    assert result.returncode == EXIT_REFUSED, "a file that two replicas have has no path"
    assert "has fewer objects than a replica" in result.stderr
