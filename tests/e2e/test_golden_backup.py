"""This build reads the backup and the change log that 0.4.0 stored. capture_golden_backup.py describes them.

If a test fails, the build has changed a stored format. Fix the build; never capture an archive again.
"""

import json

import pytest

from harness import golden
from harness.restore import read_change_log, restore_attributes
from harness.tree import exclude_subtree
from test_golden_jobs import assert_contains


@pytest.fixture
def states(cluster):
    cluster.run_monitor_command("osd pool create", pool=golden.BACKUP_POOL, pg_num=8)
    return golden.extract_archive(cluster, "backup-1")


@pytest.mark.parametrize("source", ["pool", "export"])
def test_backup_restores_what_the_client_saw(cluster, states, source):
    if source == "export":
        (states / "damaged" / golden.BACKUP_POOL).unlink()
    golden.import_state(cluster, states / "damaged")
    cluster.recover_filesystem()
    expected = json.loads((states / "entries.json").read_text())
    assert golden.describe_entries(exclude_subtree(cluster.snapshot_tree())) != expected
    if source == "export":
        cluster.run_nsrebuild("backup", "--import", states / "export")
    restore_attributes(cluster, "--backup", "latest")
    assert golden.describe_entries(exclude_subtree(cluster.snapshot_tree())) == expected


def test_change_log_is_exported(cluster, states):
    golden.import_state(cluster, states / "restored")
    assert_contains(read_change_log(cluster), json.loads((states / "change-log.json").read_text()))
