"""The mount resizes a hard-linked file whose primary name is gone. A later append must leave it readable.

The reopening must hand the file to the MDS, which sends the mount's truncate_seq to the last object.
"""

import os

import pytest

from harness.mount import Mount, is_fuse_accessible
from test_append_after_truncate_size import APPENDED
from test_deep_scrubbed_journal import DIGEST_SCRUB_CONF
from test_mount_deep_scrub import CONTENT, deep_scrub_data_pool, read_without_crc_errors

pytestmark = pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")

PRIMARY_PATH, LINK_PATH = "/source/primary", "/target/link"


def start_with_hard_link(start_cluster):
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf=DIGEST_SCRUB_CONF)
    with cluster.mount_client() as client:
        for directory in ("/source", "/target"):
            client.make_directories(directory)
        client.write_file(PRIMARY_PATH, 3 * CONTENT)
        client.link(PRIMARY_PATH, LINK_PATH)
    return cluster


def rewrite_with_hole(path):
    path.write_bytes(CONTENT)
    os.truncate(path, 2 * len(CONTENT))


def assert_append_after_deep_scrub_is_readable(cluster):
    cluster.recover_filesystem()
    content = CONTENT + bytes(len(CONTENT))
    with cluster.mount_client() as client:
        assert client.read_file(LINK_PATH) == content
    deep_scrub_data_pool(cluster)
    with cluster.mount_client() as client:
        client.write_file(LINK_PATH, APPENDED, len(content))
        client.sync_fs()
    assert read_without_crc_errors(cluster, [LINK_PATH]) == {LINK_PATH: content + APPENDED}


@pytest.mark.parametrize("unlinks_first", [True, False], ids=["unlinked-first", "control-unlinked-last"])
def test_primary_name_that_the_mount_removes(start_cluster, unlinks_first):
    cluster = start_with_hard_link(start_cluster)
    cluster.fail_flushed_filesystem()
    cluster.run_nsrebuild("plan")
    with Mount(cluster, "--read-write") as mount:
        if unlinks_first:
            (mount / PRIMARY_PATH).unlink()
        rewrite_with_hole(mount / LINK_PATH)
        (mount / PRIMARY_PATH).unlink(missing_ok=True)
    assert_append_after_deep_scrub_is_readable(cluster)
