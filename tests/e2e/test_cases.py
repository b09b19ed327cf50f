"""Recovers each kind of damage in cases/."""

import importlib
import pkgutil

import pytest

import cases
from harness import damage, objects
from harness.checks import assert_scrub_clean, assert_usable
from harness.losses import read_findings
from harness.process import wait_until
from harness.tree import (
    ALL_FIELDS,
    DATA_FIELDS,
    LOST_AND_FOUND,
    assert_trees_equal,
    is_within,
)

for module in pkgutil.iter_modules(cases.__path__):
    importlib.import_module(f"cases.{module.name}")

# nlink is checked against the names that exist.
KEPT_FIELDS = tuple(field for field in ALL_FIELDS if field != "nlink")
# These leave only what a crash can leave.
UNDAMAGED_CASES = {
    "deletion_known_only_to_the_journal",
    "entries_past_the_write_position",
    "hard_link_primary_in_a_stray_directory",
    "hard_links_only_in_the_journal",
    "inline_data",
    "intact_purge_queue",
    "open_files_in_stray_directories",
    "peer_update_that_the_leader_never_committed",
    "rolled_back_peer_update",
    "snapshot_only_in_the_journal",
    "truncation_in_progress",
    "unflushed_export_and_split",
}


def build_case(start_cluster, name):
    build, cluster_options = cases.CASES[name]
    cluster = start_cluster(**cluster_options)
    return cluster, build(cluster)


def select_kept_attributes(tree, expectation):
    return {
        path: entry
        for path, entry in tree.items()
        if not any(is_within(path, root) for root in expectation.reset_attributes)
    }


def split_lost_and_found(tree):
    """Returns the tree without, and the entries within, /lost+found and /lost+found.1."""
    lost = {path: entry for path, entry in tree.items() if path.startswith(LOST_AND_FOUND)}
    return {path: entry for path, entry in tree.items() if path not in lost}, lost


def summarize_files(tree):
    return sorted((entry.inode, entry.content) for entry in tree.values() if not entry.is_directory)


def get_expected_verdict(name, expectation, findings):
    """A verdict without a loss needs the complete tree, and no finding that the operator must act on."""
    if name in UNDAMAGED_CASES:
        return "No damage: "
    has_loss = expectation.reset_attributes or any(
        finding["severity"] != "repaired" and not finding.get("is_replay") for finding in findings
    )
    return "Damaged: " if has_loss else "Damaged, and repairable without a known loss: "


@pytest.mark.parametrize("name", cases.CASES)
def test_case_is_recovered(start_cluster, name):
    cluster, expectation = build_case(start_cluster, name)

    summary = cluster.recover_filesystem().stdout

    findings = read_findings(cluster)
    assert expectation.codes <= {finding["code"] for finding in findings}
    assert summary.startswith(get_expected_verdict(name, expectation, findings)), summary
    tree, lost = split_lost_and_found(cluster.snapshot_tree())
    assert_trees_equal(tree, expectation.tree, DATA_FIELDS)
    assert_trees_equal(
        select_kept_attributes(tree, expectation),
        select_kept_attributes(expectation.tree, expectation),
        KEPT_FIELDS,
    )
    if expectation.lost_found is not None:
        assert summarize_files(lost) == summarize_files(expectation.lost_found)
    assert_scrub_clean(cluster)
    if expectation.check_further:
        with cluster.mount_client() as client:
            expectation.check_further(client)
    assert_usable(cluster)


def raise_envelope_versions(cluster, structure):
    """Changes a record of /file as a newer release would. Returns the tree, and the name of the object."""
    client = cluster.mount_client()
    client.write_file("/file", b"content")
    tree = cases.stop_flushed(cluster, client)
    if structure == "dentry":
        name = objects.format_object_name(1)
        value = objects.read_omap(cluster.open_pool(cluster.metadata_pool), name)["file_head"]
        damage.set_omap_value(cluster, name, "file_head", value[:9] + bytes([3, 3]) + value[11:])
    else:
        name, pool = objects.format_object_name(tree["/file"].inode), cluster.open_pool(cluster.data_pool)
        pool.set_xattr(name, "parent", bytes([6, 6]) + pool.get_xattr(name, "parent")[2:])
    return tree, name


def report_release(cluster, daemon_type, release):
    cluster.stop_daemons(daemon_type)
    cluster.environment["ceph_debug_version_for_testing"] = release
    cluster.start_daemons(daemon_type)
    del cluster.environment["ceph_debug_version_for_testing"]
    wait_until(
        lambda: release
        in cluster.run_monitor_command(f"{daemon_type} count-metadata", property="ceph_version_short"),
        "the daemon reports the newer release",
    )


@pytest.mark.parametrize(
    "structure, release",
    [("dentry", None), ("backtrace", None), ("dentry", "20.2.5"), ("backtrace", "21.2.0")],
)
def test_incompatible_encoding_is_damage_in_a_cluster_of_a_known_release(cluster, structure, release):
    tree, _ = raise_envelope_versions(cluster, structure)
    if release:
        report_release(cluster, "mon", release)
    cluster.recover_filesystem()
    assert tree["/file"].inode in {int(record["inode"], 16) for record in cluster.read_audit_log()}
    assert_trees_equal(assert_usable(cluster), tree, DATA_FIELDS)


@pytest.mark.parametrize("daemon_type", ["mon", "mds"])
@pytest.mark.parametrize("structure", ["dentry", "backtrace"])
def test_incompatible_encoding_stops_the_plan(cluster, structure, daemon_type):
    _, name = raise_envelope_versions(cluster, structure)
    report_release(cluster, daemon_type, "22.2.0")

    def read_versions():
        return [
            objects.read_object_versions(cluster, pool) for pool in (cluster.metadata_pool, cluster.data_pool)
        ]

    versions = read_versions()
    assert name in cluster.recover_filesystem(expected_code=3).stderr
    assert read_versions() == versions
