"""The `--restart` command that the summary advises must keep the job's other options."""

import re

import pytest

from cases import create_files
from harness import damage
from test_use_after_stock_repair import rebuild_with_stock_tools


def rename_after_stock_repair(cluster):
    """The backtrace of the file in the renamed directory has the old name, at a higher version."""
    with cluster.mount_client() as client:
        create_files(client, "/project", 50)
        create_files(client, "/project/run", 1)
        create_files(client, "/home", 1)
        inodes = [client.get_inode(path) for path in ("/project", "/project/run", "/home")]
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, *inodes[:2])
    rebuild_with_stock_tools(cluster)
    with cluster.mount_client() as client:
        client.rename("/project/run", "/project/done")
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, inodes[2])


@pytest.mark.parametrize("added_options", [(), ("--prefer-dentries",)], ids=["as-printed", "control"])
def test_advice_to_infer_owners_keeps_prefer_dentries(cluster, added_options):
    rename_after_stock_repair(cluster)
    summary = cluster.run_nsrebuild("plan", "--prefer-dentries").stdout
    advised_options = re.search(r"`(--restart [^`]*--infer-owners[^`]*)`", summary)[1].split()

    cluster.recover_filesystem(*{*advised_options, *added_options})

    assert "/project/done/f0" in cluster.snapshot_tree()
