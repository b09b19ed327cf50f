"""An MDS without clients stores the dirfrags in its open file table, as it would for a client.

The same objects remain if the job has written /target, a client has given the file to another user, and that
dentry is lost.
"""

import pytest

from harness import damage
from harness.interlock import remove_interlock
from harness.interrupted_jobs import assert_restricted_to_root, create_lost_renames, publish_source
from harness.objects import read_omap
from harness.process import wait_until

TABLE_NAME = "mds0_openfiles.0"


def fail_filesystem_with_open_file(cluster):
    client = cluster.mount_client()
    client.snapshot_tree()
    key = f"{client.get_inode('/target'):x}"

    def is_listed():
        cluster.flush_journals()
        return key in read_omap(cluster.open_pool(cluster.metadata_pool), TABLE_NAME)

    wait_until(is_listed, "the open file table lists /target")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()


@pytest.mark.parametrize("has_table", [True, False], ids=["table", "control"])
def test_moves_keep_their_owners_unless_the_mds_has_stored_the_target(cluster, has_table):
    expected = create_lost_renames(cluster, fail_filesystem_with_open_file)
    if not has_table:
        damage.delete_objects(cluster, [TABLE_NAME])
    cluster.run_nsrebuild("plan")
    publish_source(cluster, expected)
    remove_interlock(cluster)
    cluster.start_replay()
    cluster.wait_until_active()
    cluster.fail_flushed_filesystem()

    cluster.recover_filesystem("--restart", "--ambiguous-clients=ignore")

    if has_table:
        assert_restricted_to_root(cluster, "/target/file", expected["/target/file"])
    else:
        assert cluster.snapshot_tree()["/target/file"] == expected["/target/file"]
