"""`undo` and `--restart` must keep data that another program wrote to an object that the job created."""

import pytest

from cases import stop_flushed
from harness import damage
from harness.objects import format_object_name

CONTENT = b"the only copy of this data"


@pytest.mark.parametrize("is_created_by_job", [True, False], ids=["created", "control"])
@pytest.mark.parametrize(
    ("publication", "reversal"),
    [(("--keep-offline",), ("undo",)), (("--subtree", "/project"), ("plan", "--restart"))],
    ids=["undo", "restart"],
)
def test_restored_data_survives(cluster, publication, reversal, is_created_by_job):
    client = cluster.mount_client()
    client.make_directories("/project")
    client.write_file("/project/file", CONTENT)
    inode = stop_flushed(cluster, client)["/project/file"].inode
    name = format_object_name(inode)
    if is_created_by_job:
        damage.delete_objects(cluster, [name], cluster.data_pool)
    else:
        damage.delete_backtrace(cluster, inode)
        cluster.open_pool(cluster.data_pool).trunc(name, 0)
    cluster.run_nsrebuild("plan")
    cluster.run_nsrebuild("publish", "--yes", *publication)

    # As `rados put` does with an object that was exported from a failed OSD.
    cluster.open_pool(cluster.data_pool).write_full(name, CONTENT)
    result = cluster.run_nsrebuild(*reversal, expected_code=None)
    assert name in cluster.list_objects(cluster.data_pool), f"exit code {result.returncode}: {result.stdout}"
    cluster.recover_filesystem("--restart")
    with cluster.mount_client() as client:
        assert client.read_file("/project/file") == CONTENT
