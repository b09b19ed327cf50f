"""The OSDs' copies of an object differ, and no scrub has run."""

import json

import pytest

from harness import damage, faults
from harness.checks import assert_usable
from harness.faults import EXIT_REFUSED
from harness.objects import format_object_name, read_object, read_omap
from harness.pgs import query_pg, stop_osd, wait_until_peered
from harness.process import wait_until
from harness.scan_paths import restrict_devices
from harness.tree import DATA_FIELDS, assert_trees_equal
from test_runbook import configure_keyrings, run_section, start_agent
from test_unsafe_pools import SCRUB_CONF, create_tree

JOURNAL_OBJECT = "200.00000001"
DATA_OBJECTS = ("200.00000000", JOURNAL_OBJECT, "mds0_inotable", "1.00000000.inode")


def locate_object(cluster, name, pool=None):
    """Returns the PG and its acting OSDs, of which the first is the primary."""
    mapping = cluster.run_monitor_command("osd map", pool=pool or cluster.metadata_pool, object=name)
    return mapping["pgid"], mapping["acting"]


def edit_copy(cluster, osd, name, *arguments, pool=None):
    """Runs a command of ceph-objectstore-tool on the copy of the stopped `osd`."""
    pg_id, _ = locate_object(cluster, name, pool)
    tool = ("ceph-objectstore-tool", "--no-mon-config", "--data-path", cluster.directory / f"osd.{osd}")
    cluster.run_tool(*tool, "--pgid", pg_id, name, *arguments)


def restart_after_edits(cluster, osd, edits, pool=None):
    """The PGs peer, after which a replica refuses to read the objects that its PG log has."""
    stop_osd(cluster, osd)
    for name, *arguments in edits:
        edit_copy(cluster, osd, name, *arguments, pool=pool)
    start_osd(cluster, osd)


def start_osd(cluster, osd):
    cluster.start_daemons(f"osd.{osd}")
    wait_until_peered(cluster)


def write_garbage_file(cluster, length):
    path = cluster.directory / f"garbage{length}"
    path.write_bytes(damage.make_garbage(length))
    return path


def make_data_edit(cluster, name):
    """Returns an edit that replaces the object's data by garbage with valid BlueStore checksums."""
    data = read_object(cluster.open_pool(cluster.metadata_pool), name)
    return name, "set-bytes", write_garbage_file(cluster, len(data))


def list_finding_codes(cluster):
    return {record["code"] for record in cluster.read_audit_log()}


def repair_pg(cluster, pg_id, bad_osd):
    cluster.environment.update(PG=pg_id, BAD_OSD=str(bad_osd))
    run_section(cluster, "After a scrub error")
    wait_until(lambda: "PG_DAMAGED" not in cluster.run_monitor_command("health")["checks"], "the PG is clean")


def test_each_kind_of_bad_copy_is_refused_until_the_runbook_has_repaired_it(start_cluster):
    cluster = start_cluster(osds=3, replicas=3, pgs=1, manager=True, cephx=True, conf=SCRUB_CONF)
    configure_keyrings(cluster)
    run_section(cluster, "Create the keys")
    names = ("lost", "lost_dentry", "corrupt_dentry", "corrupt_fnode", "intact")
    client = cluster.mount_client()
    for index, name in enumerate(names):
        client.make_directories(f"/{name}")
        client.write_file(f"/{name}/file", b"data")
        client.chown(f"/{name}/file", 1000 + index, 100)
    client.sync_fs()
    cluster.flush_journals()
    client.symlink("file", "/intact/only_in_journal")
    client.sync_fs()
    expected = client.snapshot_tree()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    dirfrags = {name: format_object_name(expected[f"/{name}"].inode) for name in names}
    edits = [
        (dirfrags["lost"], "remove"),
        (dirfrags["lost_dentry"], "rm-omap", "file_head"),
        (dirfrags["corrupt_dentry"], "set-omap", "file_head", write_garbage_file(cluster, 100)),
        (dirfrags["corrupt_fnode"], "set-omaphdr", write_garbage_file(cluster, 100)),
        ("500.00000000", "remove"),
        ("mds_snaptable", "remove"),
        ("mds0_sessionmap", "remove"),
    ]
    # The primary finds these by its stored digests, and replaces them from a replica.
    data_edits = [make_data_edit(cluster, name) for name in DATA_OBJECTS]
    pg_id, (primary, *_) = locate_object(cluster, JOURNAL_OBJECT)
    restart_after_edits(cluster, primary, edits + data_edits)
    start_agent(cluster)

    refusal = cluster.recover_filesystem("--id", "nsrebuild", expected_code=EXIT_REFUSED).stderr
    assert f"the copies of {len(edits)} objects differ" in refusal, refusal
    assert f"Repair the PGs {pg_id};" in refusal and "After a scrub error" in refusal
    assert "--restart" in cluster.recover_filesystem("--id", "nsrebuild", expected_code=EXIT_REFUSED).stderr
    cluster.run_nsrebuild("publish", "--yes", "--id", "nsrebuild", expected_code=EXIT_REFUSED)

    repair_pg(cluster, pg_id, primary)
    cluster.recover_filesystem("--restart", "--id", "nsrebuild")
    assert not list_finding_codes(cluster) & {"attributes-lost", "journal-damaged", "replica-unreadable"}
    assert_trees_equal(assert_usable(cluster, recover_again=False), expected)


@pytest.mark.parametrize("scan_path", ["device", "replica_device", "agent"])
def test_bad_data_without_a_digest_is_refused(start_cluster, scan_path):
    cluster = start_cluster(osds=2, replicas=2, pgs=1, device_access=True)
    create_tree(cluster)
    pool = cluster.open_pool(cluster.metadata_pool)
    for name in DATA_OBJECTS:
        pool.write(name, read_object(pool, name)[1:2], 1)  # A partial write drops the digest.
    _, (primary, replica) = locate_object(cluster, JOURNAL_OBJECT)
    restart_after_edits(cluster, primary, [make_data_edit(cluster, name) for name in DATA_OBJECTS])
    options = (
        restrict_devices(cluster, replica) if scan_path == "replica_device" else ["--scan-path", scan_path]
    )
    result = cluster.run_nsrebuild("plan", *options, expected_code=None)
    assert result.returncode == EXIT_REFUSED, "the primary's data was believed"
    assert f"the copies of {len(DATA_OBJECTS)} objects differ" in result.stderr


@pytest.mark.parametrize("device_access", [False, True], ids=["librados", "device"])
def test_outdated_dentry_in_a_dirfrag_that_the_plan_does_not_change_is_refused(start_cluster, device_access):
    cluster = start_cluster(osds=2, replicas=2, pgs=1, device_access=device_access)
    name = format_object_name(create_tree(cluster)["/home"].inode)
    dentry_path = cluster.directory / "dentry"
    dentry_path.write_bytes(read_omap(cluster.open_pool(cluster.metadata_pool), name)["file1_head"])
    cluster.replay_journals()
    with cluster.mount_client() as client:
        client.chmod("/home/file1", 0o600)
    cluster.fail_flushed_filesystem()
    _, (primary, _) = locate_object(cluster, name)
    restart_after_edits(cluster, primary, [(name, "set-omap", "file1_head", dentry_path)])
    result = cluster.run_nsrebuild("plan", expected_code=None)
    assert result.returncode == EXIT_REFUSED, "the primary's dentry was believed"


@pytest.mark.parametrize("is_header_lost", [False, True], ids=["header", "no_header"])
def test_journal_object_that_only_the_primary_lacks_is_refused(start_cluster, is_header_lost):
    cluster = start_cluster(osds=2, replicas=2, pgs=1)
    create_tree(cluster)
    if is_header_lost:
        damage.delete_objects(cluster, ["200.00000000"])
    _, (primary, replica) = locate_object(cluster, JOURNAL_OBJECT)
    restart_after_edits(cluster, primary, [(JOURNAL_OBJECT, "remove")])
    refusal = cluster.recover_filesystem(expected_code=EXIT_REFUSED).stderr
    assert f"the copies of 1 objects differ (of {JOURNAL_OBJECT} " in refusal
    assert f"osd.{primary} has no copy" in refusal and f"osd.{replica} has version" in refusal


def test_refusal_ends_without_a_manager_once_the_copies_are_equal(start_cluster):
    cluster = start_cluster(osds=2, replicas=2, pgs=1)
    create_tree(cluster)
    pg_id, (primary, replica) = locate_object(cluster, "mds_snaptable")
    edit = ("mds_snaptable", "set-attr", "_added", write_garbage_file(cluster, 100))
    restart_after_edits(cluster, primary, [edit])
    cluster.run_nsrebuild("plan", expected_code=EXIT_REFUSED)
    refusal = cluster.run_nsrebuild("plan", "--restart", expected_code=EXIT_REFUSED).stderr
    assert f"inconsistent PGs ({pg_id})" in refusal
    restart_after_edits(cluster, replica, [edit])
    cluster.run_nsrebuild("plan", "--restart")


def test_first_object_of_a_file_that_only_the_primary_lacks_is_refused(start_cluster):
    """A new backtrace would make the object empty on the replica too."""
    cluster = start_cluster(osds=2, replicas=2, pgs=1, manager=True, conf=SCRUB_CONF)
    expected = create_tree(cluster)
    name = format_object_name(expected["/home/file1"].inode)
    pg_id, (primary, _) = locate_object(cluster, name, cluster.data_pool)
    restart_after_edits(cluster, primary, [(name, "remove")], cluster.data_pool)
    assert f"of {name} in PG {pg_id}" in cluster.recover_filesystem(expected_code=EXIT_REFUSED).stderr
    repair_pg(cluster, pg_id, primary)
    cluster.recover_filesystem("--restart")
    assert_trees_equal(assert_usable(cluster, recover_again=False), expected)


def test_damage_of_all_copies_is_repaired_after_peering(start_cluster):
    cluster = start_cluster(osds=3, replicas=3, pgs=4)
    expected = create_tree(cluster)
    damage.delete_dirfrags(cluster, expected["/home"].inode)
    damage.overwrite_journal(cluster, 0, include_header=True)
    cluster.stop_daemons("osd")
    cluster.start_daemons("osd")
    status = cluster.query_nsrebuild("recover", "--yes")
    assert "compare_replicas" in {stage["name"] for stage in status["stages"]}
    assert "replica-unreadable" not in list_finding_codes(cluster)
    del expected["/home/link"]
    assert_trees_equal(assert_usable(cluster, recover_again=False), expected, DATA_FIELDS)


def test_pool_without_replicas_needs_no_stage(cluster):
    damage.delete_dirfrags(cluster, create_tree(cluster)["/home"].inode)
    assert [stage for stage in cluster.query_nsrebuild("plan")["stages"] if "replica" in stage["name"]] == []


def test_copy_of_a_down_osd_has_a_finding_and_is_compared_before_the_first_write(start_cluster):
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf={"osd_pool_default_min_size": 1})
    name = format_object_name(create_tree(cluster)["/home"].inode)
    pg_id, (primary, replica) = locate_object(cluster, name)
    restart_after_edits(cluster, primary, [(name, "remove")])
    stop_osd(cluster, replica)
    status = cluster.query_nsrebuild("plan")
    (finding,) = (record for record in cluster.read_audit_log() if record["code"] == "replica-unreadable")
    assert finding["detail"].startswith(f"PG {pg_id}: an OSD is down")
    assert "replica-unreadable" in json.dumps(status["plan"])

    start_osd(cluster, replica)
    contents = faults.hash_pool(cluster, cluster.metadata_pool)
    refusal = cluster.run_nsrebuild("publish", "--yes", expected_code=EXIT_REFUSED).stderr
    assert f"osd.{primary} has no copy" in refusal and "--restart" in refusal
    assert faults.hash_pool(cluster, cluster.metadata_pool) == contents


def test_osd_that_fails_during_the_job_is_in_the_summary_and_not_in_the_audit_log(start_cluster):
    cluster = start_cluster(osds=2, replicas=2, pgs=1, conf={"osd_pool_default_min_size": 1})
    damage.delete_dirfrags(cluster, create_tree(cluster)["/home"].inode)
    pg_id, (_, replica) = locate_object(cluster, JOURNAL_OBJECT)
    command = faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["scan"], "recover", "--yes")
    stop_osd(cluster, replica)
    expected_text = f"because an OSD was down or recovering. PGs: {pg_id}"
    assert expected_text in faults.resume_until_exit(command)
    assert expected_text in cluster.run_nsrebuild("status").stdout
    assert cluster.query_nsrebuild("status")["unread_replica_pgs"] == [pg_id]
    assert "replica-unreadable" not in list_finding_codes(cluster)


def test_osd_that_is_out_and_replaced_is_no_earlier_failure(start_cluster):
    cluster = start_cluster(osds=3, replicas=2, pgs=1, conf={"osd_pool_default_min_size": 1})
    damage.delete_dirfrags(cluster, create_tree(cluster)["/home"].inode)
    pg_id, (primary, replica) = locate_object(cluster, JOURNAL_OBJECT)
    (spare,) = {0, 1, 2} - {primary, replica}
    cluster.run_monitor_command("osd out", ids=[str(spare)])

    def is_clean(pool):
        pg = query_pg(cluster, locate_object(cluster, JOURNAL_OBJECT, pool)[0])
        return pg["state"] == "active+clean" and set(pg["acting"]) == {primary, replica}

    wait_until(lambda: all(map(is_clean, (cluster.metadata_pool, cluster.data_pool))), "the PGs have moved")
    stop_osd(cluster, spare)
    command = faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["scan"], "recover", "--yes")
    stop_osd(cluster, replica)
    faults.resume_until_exit(command)
    assert cluster.query_nsrebuild("status")["unread_replica_pgs"] == [pg_id]
    assert "replica-unreadable" not in list_finding_codes(cluster)
