"""`nsrebuild backup` on a filesystem in service, and its options."""

import signal
import stat

from harness import damage
from harness.faults import EXIT_REFUSED, start_until_logged
from harness.process import wait_until
from harness.restore import COMMAND, create_entries, lose_dirfrags, restore_attributes

BACKUP_POOL = "nsrebuild.cephfs.backups"
FILE_COUNT = 500


def create_files(cluster):
    entries = [(f"/d/sample{index:05}.bam", 1001, 2001, 0o640) for index in range(FILE_COUNT)]
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", 1001, 2001, 0o750), *entries])


def list_states(cluster):
    return {row["id"]: row["state"] for row in cluster.query_nsrebuild("backup", "--list")["backups"]}


def test_retention_and_interruption(start_cluster):
    cluster = start_cluster(cephx=True)
    assert list_states(cluster) == {}
    create_files(cluster)
    first = cluster.query_nsrebuild("backup")
    assert first["inode_count"] == FILE_COUNT + 2
    cluster.flush_journals()
    # This key can neither write to the filesystem nor fence a client.
    pools = f"allow rw pool=nsrebuild.cephfs, allow rw pool={BACKUP_POOL}"
    key = cluster.create_key("backup", "allow r", f"allow r tag cephfs metadata=cephfs, {pools}")
    second = cluster.query_nsrebuild("backup", *key)
    assert second["inode_count"] == FILE_COUNT + 2
    pool = cluster.open_pool(BACKUP_POOL, second["id"])
    assert (
        sum(pool.stat(name)[0] for name in cluster.list_objects(BACKUP_POOL, second["id"]))
        <= 100 * FILE_COUNT
    )

    complete = {first["id"]: "complete", second["id"]: "complete"}
    process = start_until_logged(cluster, "stage write_children", "backup", "--keep", 1)
    states = list_states(cluster)
    assert states == complete | {max(states): "incomplete"}
    # A later backup ends the paused one, which then neither completes nor deletes anything.
    third = cluster.query_nsrebuild("backup", "--keep", 2)
    assert third["deleted_ids"] == [first["id"]]
    process.send_signal(signal.SIGCONT)
    assert process.wait(timeout=120) != 0
    complete_ids = [backup_id for backup_id, state in list_states(cluster).items() if state == "complete"]
    assert complete_ids == [second["id"], third["id"]]
    assert not cluster.list_objects(BACKUP_POOL, first["id"])

    cluster.fail_filesystem()
    assert "active" in cluster.run_nsrebuild("backup", "--keep", 1, expected_code=EXIT_REFUSED).stderr
    assert list_states(cluster)[second["id"]] == "complete"


def test_agent_works_on_a_backup(cluster):
    create_files(cluster)
    cluster.run_nsrebuild("backup")
    agent = cluster.start_nsrebuild("agent", "--threads", 2)
    wait_until(lambda: "is ready" in agent.log_path.read_text(), "the agent is ready")
    process = start_until_logged(cluster, "stage scan_journals", "backup")
    wait_until(lambda: "serving a backup" in agent.log_path.read_text(), "the agent joins")

    def list_segments():
        return [
            name
            for name in cluster.list_objects(BACKUP_POOL, max(list_states(cluster)))
            if name != "manifest"
        ]

    wait_until(list_segments, "the agent takes the backup over, and writes a segment")
    process.send_signal(signal.SIGCONT)
    assert process.wait(timeout=120) == 0, process.log_path.read_text()
    assert [row["inode_count"] for row in cluster.query_nsrebuild("backup", "--list")["backups"]] == [
        FILE_COUNT + 2
    ] * 2


def test_export_import_and_damage(start_cluster, tmp_path):
    cluster, other_cluster = start_cluster(), start_cluster()
    create_files(cluster)
    cluster.flush_journals()
    path = tmp_path / "backup"
    path.write_bytes(b"an earlier export")
    backup_id = cluster.query_nsrebuild("backup", "--export", path)["id"]
    assert (list(tmp_path.iterdir()), stat.S_IMODE(path.stat().st_mode)) == ([path], 0o600)
    result = other_cluster.run_nsrebuild("backup", "--import", path, expected_code=EXIT_REFUSED)
    assert ("another filesystem" in result.stderr, list_states(other_cluster)) == (True, {})

    lose_dirfrags(cluster, ["/d"])
    for name in cluster.list_objects(BACKUP_POOL, backup_id):
        if name != "manifest":
            cluster.open_pool(BACKUP_POOL, backup_id).write(name, damage.make_garbage(4), 12)
    changed_paths, reasons = restore_attributes(cluster, "--backup", "latest")
    assert (changed_paths, list(reasons.values())) == (set(), ["backup-damaged"] * FILE_COUNT)
    exported = path.read_bytes()
    cluster.run_nsrebuild("backup", "--export", path, "--backup", backup_id, expected_code=EXIT_REFUSED)
    assert (list(tmp_path.iterdir()), path.read_bytes()) == ([path], exported)
    cluster.open_pool(BACKUP_POOL, backup_id).write("manifest", damage.make_garbage(4), 12)
    assert list_states(cluster) == {backup_id: "damaged"}
    for argument in (backup_id, "latest", "yesterday"):
        cluster.run_nsrebuild(COMMAND, "--backup", argument, expected_code=EXIT_REFUSED)

    damaged_path = tmp_path / "damaged"
    for offset in (0, 17, 24, 40, len(exported) // 2, len(exported) - 1):
        flipped = exported[:offset] + bytes([exported[offset] ^ 0x40]) + exported[offset + 1 :]
        for contents in (flipped, exported[:offset]):
            damaged_path.write_bytes(contents)
            cluster.run_nsrebuild("backup", "--import", damaged_path, expected_code=EXIT_REFUSED)
    assert list_states(cluster) == {backup_id: "damaged"}
    cluster.run_nsrebuild("backup", "--import", path)
    changed_paths, reasons = restore_attributes(cluster, "--backup", backup_id)
    assert (len(changed_paths), reasons) == (FILE_COUNT, {})
