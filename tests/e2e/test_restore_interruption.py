"""`restore-attributes` is killed while users rename, replace and symlink the paths that it works on."""

import itertools
import stat
import subprocess
import threading

import pytest
import rados

from harness import damage
from harness.access_model import ACCESS_ACL, NAMED_USER, encode_acl
from harness.checks import assert_usable
from harness.faults import EXIT_PAUSED, SHIM_ENVIRONMENT, is_stopped
from harness.process import NSREBUILD, wait_until
from harness.restore import (
    COMMAND,
    create_entries,
    get_ownership,
    lose_dirfrags,
    read_change_log,
    restore_attributes,
    write_listing,
    write_rows,
)

ALICE, GROUP = 1001, 2001
FILE_COUNT = 200


def start_until_question(cluster, stop_text, *arguments):
    """Returns the process, which has planned its changes. It stops itself when it logs `stop_text`."""
    log_path = cluster.directory / "log" / "restore-attributes.log"
    environment = {
        **cluster.environment,
        **SHIM_ENVIRONMENT,
        "FAULT_STOP_AT": stop_text,
        "SPDLOG_LEVEL": "debug",
    }
    with log_path.open("wb") as log_file:
        process = subprocess.Popen(
            [NSREBUILD, COMMAND, "--fs", cluster.filesystem_name, "--threads=2", *arguments],
            env=environment,
            stdin=subprocess.PIPE,
            stdout=log_file,
            stderr=log_file,
        )
    cluster._processes.append(process)
    wait_until(lambda: "[y/N]" in log_path.read_text() or process.poll() is not None, "the command asks")
    assert process.poll() is None, log_path.read_text()
    return process


def confirm_and_kill(process):
    process.stdin.write(b"y\n")
    process.stdin.close()
    wait_until(lambda: process.poll() is not None or is_stopped(process), "the command stops itself")
    assert process.poll() is None
    process.kill()
    process.wait()


def swap_names(client, should_stop):
    """Alternates each of 50 names between its lost inode and a symlink to /secret."""
    for index in itertools.cycle(range(100, 150)):
        client.rename(f"/home/d/f{index}", f"/home/d/aside{index}")
        client.symlink("/secret", f"/home/d/f{index}")
        client.rename(f"/home/d/aside{index}", f"/home/d/f{index}")
        if should_stop.is_set():
            return


@pytest.mark.parametrize("source", ["infer", "paths"])
def test_only_lost_inodes_change_and_a_repetition_finishes(cluster, source):
    entries = [("/home/", ALICE, GROUP, 0o700), ("/home/d/", ALICE, GROUP, 0o755)]
    entries += [("/home/intact", ALICE, GROUP, 0o444)]
    entries += [(f"/home/d/f{index}", ALICE, GROUP, 0o600) for index in range(FILE_COUNT)]
    entries += [("/home/d/sub/", ALICE, GROUP, 0o700), ("/home/d/sub/f", ALICE, GROUP, 0o600)]
    entries += [("/secret", 0, 0, 0o600), ("/secrets/", 0, 0, 0o700), ("/secrets/f", 0, 0, 0o600)]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
    original = lose_dirfrags(cluster, ["/home/d", "/home/d/sub"])
    listing_path = write_listing(cluster.directory / "listing.csv", original, has_inodes=False)
    arguments = ["--infer"] if source == "infer" else ["--listing", listing_path]
    repaired = cluster.snapshot_tree()

    confirm_and_kill(start_until_question(cluster, "logged", *arguments))
    assert [record["outcome"] for record in read_change_log(cluster)] == ["pending"] * (FILE_COUNT + 2)
    # The next command ends the killed one's session.
    process = start_until_question(cluster, "sent the change", *arguments)
    assert cluster.snapshot_tree() == repaired
    with cluster.mount_client({"client_mount_uid": str(ALICE), "client_mount_gid": str(GROUP)}) as client:
        client.rename("/home/d/f0", "/home/moved")
        client.symlink("/secret", "/home/d/f0")
        client.rename("/home/d/f1", "/home/d/renamed")
        client.link("/home/intact", "/home/d/f1")
        client.write_file("/home/d/new", b"new", mode=0o644)
        client.rename("/home/d/new", "/home/d/f2")
        client.rename("/home/d/sub", "/home/sub")
        client.symlink("/secrets", "/home/d/sub")
        client.chmod("/home/d/f3", 0o400)
        before = client.snapshot_tree()
        should_stop = threading.Event()
        user = threading.Thread(target=swap_names, args=(client, should_stop))
        user.start()
        try:
            confirm_and_kill(process)
            _, reasons = restore_attributes(cluster, *arguments)
        finally:
            should_stop.set()
            user.join()

    assert reasons == {"/home/d/f2": "deleted", "/home/d/f3": "changed"}
    assert restore_attributes(cluster, *arguments)[0] == set()
    owned_inodes = {entry.inode for entry in original.values() if entry.uid == ALICE} - {
        before["/home/d/f3"].inode
    }
    applied_inodes = {
        int(record["inode"], 16) for record in read_change_log(cluster) if record["outcome"] == "applied"
    }
    cluster.wait_until_purged()
    tree = assert_usable(cluster)
    assert {path: entry.inode for path, entry in tree.items()} == {
        path: entry.inode for path, entry in before.items()
    }
    for path, entry in before.items():
        expected = (ALICE, GROUP, entry.mode) if entry.inode in owned_inodes else get_ownership(entry)
        assert (get_ownership(tree[path]), tree[path].content) == (expected, entry.content), path
        assert (expected != get_ownership(entry)) == (entry.inode in applied_inodes), path


def lose_private_files(cluster, names):
    entries = [("/d/", ALICE, GROUP, 0o700), *((f"/d/{name}", ALICE, GROUP, 0o600) for name in names)]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
    return lose_dirfrags(cluster, ["/d"])


def test_applied_changes_are_confirmed_after_a_kill(cluster):
    lose_private_files(cluster, "ab")
    confirm_and_kill(start_until_question(cluster, "synced", "--infer"))
    assert [record["outcome"] for record in read_change_log(cluster)] == ["pending"] * 2
    assert restore_attributes(cluster, "--infer") == ({"/d/a", "/d/b"}, {})
    assert [record["outcome"] for record in read_change_log(cluster)] == ["applied"] * 2


def test_chmod_after_a_kill_is_not_undone(cluster):
    """The owner restores the mode that the inodes had before the unconfirmed change."""
    lose_private_files(cluster, "ab")
    restore_attributes(cluster, "--infer")
    rows = [{"path": f"/d/{name}", "owner": ALICE, "group": GROUP, "mode": "644"} for name in "ab"]
    arguments = ("--listing", write_rows(cluster.directory / "listing.csv", rows))
    confirm_and_kill(start_until_question(cluster, "synced", *arguments))
    # This command ends the killed one's session, and then refuses for lack of an answer.
    cluster.run_nsrebuild(COMMAND, *arguments, expected_code=EXIT_PAUSED)
    with cluster.mount_client() as client:
        client.chmod("/d/a", 0o600)
    assert restore_attributes(cluster, *arguments) == ({"/d/b"}, {"/d/a": "changed"})
    tree = cluster.snapshot_tree()
    assert (tree["/d/a"].mode, tree["/d/b"].mode) == (0o600, 0o644)


def test_change_after_the_plan_is_kept(cluster):
    lose_private_files(cluster, "abc")
    process = start_until_question(cluster, "never logged", "--infer")
    with cluster.mount_client() as client:
        client.chown("/d/a", 1002, GROUP)
        client.unlink("/d/b")
    process.communicate(b"y\n", timeout=120)
    assert process.returncode == 0
    assert {path: entry.uid for path, entry in cluster.snapshot_tree().items()} == {
        "/": 0,
        "/d": ALICE,
        "/d/a": 1002,
        "/d/c": ALICE,
    }
    outcomes = {record["path"]: record["outcome"] for record in read_change_log(cluster)}
    assert outcomes == {"/d/a": "skipped", "/d/b": "skipped", "/d/c": "applied"}


def test_half_applied_changes_are_finished(cluster):
    """After the kill, the test itself takes the first steps of each change."""
    names = ("untouched", "aside", "created", "unlinked", "taken")
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", ALICE, GROUP, 0o755), ("/d/acl", ALICE, GROUP, 0o600)])
        for name in names:
            client.write_file(f"/d/{name}")
    original = lose_dirfrags(cluster, ["/d"])
    row = {"owner": ALICE, "group": GROUP, "mode": "660", "target": "", "acl": ""}
    rows = [{**row, "path": f"/d/{name}", "target": "target"} for name in names]
    rows.append({**row, "path": "/d/acl", "acl": "u::rw-,u:1002:rw-,g::---,m::rw-,o::---"})
    arguments = ("--listing", write_rows(cluster.directory / "listing.csv", rows))
    confirm_and_kill(start_until_question(cluster, "logged", *arguments))
    cluster.run_nsrebuild(COMMAND, *arguments, expected_code=EXIT_PAUSED)
    acl = encode_acl(6, 0, 0, (NAMED_USER, 6, 1002))
    with cluster.mount_client() as client:
        for name in ("aside", "created"):
            client.rename(f"/d/{name}", f"/d/.nsrebuild-{original[f'/d/{name}'].inode:x}")
        client.unlink("/d/unlinked")
        for name in ("created", "unlinked"):
            client.symlink("target", f"/d/{name}")
        client.rename("/d/taken", "/d/moved")
        client.write_file("/d/taken", b"new")
        client.setxattr("/d/acl", ACCESS_ACL, acl, 0)
        client.chmod("/d/acl", 0o600)

    assert restore_attributes(cluster, *arguments)[1] == {"/d/taken": "changed"}
    tree = cluster.snapshot_tree("/d")
    assert tree.keys() == {"/d", *(f"/d/{name}" for name in (*names, "acl", "moved"))}
    for name in names[:-1]:
        assert (tree[f"/d/{name}"].file_type, tree[f"/d/{name}"].content) == (stat.S_IFLNK, b"target")
    assert tree["/d/taken"].content == b"new"
    assert (get_ownership(tree["/d/acl"]), tree["/d/acl"].xattrs) == (
        (ALICE, GROUP, 0o660),
        {ACCESS_ACL: acl},
    )


def test_inode_with_a_damaged_log_record_is_listed(cluster):
    inode = lose_private_files(cluster, "ab")["/d/a"].inode
    pool = cluster.open_pool("nsrebuild.cephfs", cluster.query_nsrebuild("status")["rados_namespace"])
    with rados.WriteOpCtx() as operation:
        pool.set_omap(operation, (f"{inode:016x}/00000000",), (damage.make_garbage(50),))
        pool.operate_write_op(operation, f"attribute_log.{inode % 61}")
    assert restore_attributes(cluster, "--infer") == ({"/d/b"}, {"/d/a": "log-damaged"})
    assert sorted(record["outcome"] for record in read_change_log(cluster)) == ["applied", "damaged"]
