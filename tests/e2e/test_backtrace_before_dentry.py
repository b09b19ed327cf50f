"""A publication is killed between its passes, and its writes stay because a part of its state is lost.

The second pass has not stored the dentry of a promoted hard link. If the first had stored its backtrace, the
successor would take that for a forged one or for a lost rename.
"""

import re
import time

import pytest
import rados

from harness.process import wait_for_later_second
from harness.replacement import kill_publisher_after_first_pass

STATE_POOL = "nsrebuild.cephfs"
LOST_OBJECT_PATTERNS = {"none": "", "recovery_control": "recovery_control", "runs": r"run\..*", "all": ".*"}


def create_link_to_journaled_stray(cluster):
    """Returns the entry of /links/link, whose directory is newer than the mtime of its object."""
    with cluster.mount_client() as client:
        client.make_directories("/primary")
        client.write_file("/primary/file", b"data")
        client.chown("/primary/file", 1001, 2002)
    cluster.flush_journals()
    wait_for_later_second(time.time() + 1)
    with cluster.mount_client() as client:
        client.make_directories("/links")
        client.link("/primary/file", "/links/link")
        expected = client.snapshot_tree()["/links/link"]
    cluster.flush_journals()
    # The MDS reintegrates a stray as soon as one of its links is cached.
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.unlink("/primary/file")
        client.sync_fs()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    return expected


@pytest.mark.parametrize("lost_objects", LOST_OBJECT_PATTERNS)
def test_promoted_link_keeps_its_name_and_mode(cluster, lost_objects):
    """The parameter `none` is the control."""
    expected = create_link_to_journaled_stray(cluster)
    cluster.run_nsrebuild("plan")
    assert "link-promoted" in {record["code"] for record in cluster.read_audit_log()}
    kill_publisher_after_first_pass(cluster)
    for entry in list(cluster.open_pool(STATE_POOL, rados.LIBRADOS_ALL_NSPACES).list_objects()):
        if re.fullmatch(LOST_OBJECT_PATTERNS[lost_objects], entry.key):
            cluster.open_pool(STATE_POOL, entry.nspace).remove_object(entry.key)

    cluster.recover_filesystem("--restart")
    findings = [(record["code"], record.get("path")) for record in cluster.read_audit_log()]
    entry = cluster.snapshot_tree().get("/links/link")
    assert entry and (entry.uid, entry.mode, entry.content) == (
        expected.uid,
        expected.mode,
        expected.content,
    ), f"the job's own backtrace has displaced or restricted /links/link: {entry}, {findings}"
