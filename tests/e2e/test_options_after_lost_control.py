"""A command that would have resumed a job must keep its options if that job has lost its control object."""

import pytest

from harness.golden import STATE_POOL
from test_options_after_undo import DIRECTORY_UID, lose_file_owner


@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "control"])
def test_recover_inherits_from_a_planned_job(cluster, is_lost):
    lose_file_owner(cluster)
    cluster.run_nsrebuild("plan", "--infer-owners")
    if is_lost:
        cluster.open_pool(STATE_POOL, "fs1.job1").remove_object("recovery_control")

    cluster.recover_filesystem()

    assert cluster.snapshot_tree()["/home/file"].uid == DIRECTORY_UID
