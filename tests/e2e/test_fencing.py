"""Which clients a job blocklists, when it does so, and what it tells the operator."""

import contextlib
import os
import pty
import re
import shlex
import subprocess
import sys

import pytest

from harness import damage, faults, mds_map
from harness.process import NSREBUILD, get_ceph_major_version, wait_until

# The client keeps written data in its cache until it is told to flush.
WRITE_BACK_CONF = {"client_oc_max_dirty_age": "3600"}
# The first keepalive check of librados can reopen its monitor session, whose age is then unknown to a job.
IDLE_CLIENT_SCRIPT = """
import sys, rados
conf = {"keyring": sys.argv[2], "mon_client_ping_timeout": "0"}
with rados.Rados(conffile="", rados_id=sys.argv[1], conf=conf) as connection:
    print(connection.get_addrs(), flush=True)
    sys.stdin.read()
"""


@contextlib.contextmanager
def connect_idle_client(cluster, name="admin", **capabilities):
    """Yields the address of a librados client that mounts nothing. `capabilities` create its key."""
    keyring_path = cluster.directory / (f"{name}.keyring" if capabilities else "keyring")
    if capabilities:
        words = [word for pair in capabilities.items() for word in pair]
        cluster.run_tool("ceph", "auth", "get-or-create", f"client.{name}", *words, "-o", keyring_path)
    command = [sys.executable, "-c", IDLE_CLIENT_SCRIPT, name, keyring_path]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, env=cluster.environment, text=True, **pipes) as process:
        address = process.stdout.readline().strip()
        assert address
        yield address


def read_blocklist(cluster):
    return set(cluster.run_monitor_command("osd dump")["blocklist"])


def list_addresses(document, kind):
    return [client["address"] for client in document["clients"][kind]]


def stop_filesystem(cluster):
    """Unlike crash_mds_daemons, this leaves the clients running."""
    cluster.stop_daemons("mds")
    cluster.fail_filesystem()


def destroy_session_records(cluster):
    damage.overwrite_journal(cluster, 0, include_header=True)
    damage.delete_objects(cluster, ["mds0_sessionmap"])


@pytest.mark.parametrize(
    "record", ["journal", "journal-without-header", "expired-entry", "reset", "forced-reset"]
)
def test_client_that_only_a_journal_records_is_blocklisted_before_the_scan(cluster, record):
    if record == "forced-reset":
        # The old stream must lie above the objects that the forced reset overwrites.
        cluster.fail_flushed_filesystem()
        for field in ("write_pos", "expire_pos", "trimmed_pos"):
            cluster.run_tool("cephfs-journal-tool", "--rank=cephfs:0", "header", "set", field, 1 << 30)
        cluster.reset_journal()
        cluster.replay_journals()
    client = cluster.mount_client()
    if record == "expired-entry":
        cluster.flush_journals()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_objects(cluster, ["mds0_sessionmap"])
    if record in ("journal-without-header", "forced-reset"):
        damage.delete_objects(cluster, damage.list_journal_objects(cluster, 0)[:1])
    if record.endswith("reset"):
        cluster.reset_journal(*["--force"] * (record == "forced-reset"))
    command = faults.start_until_logged(cluster, faults.PHASE_LOG_LINES["scan"], "plan")
    assert client.address in read_blocklist(cluster)
    assert client.address in faults.resume_until_exit(command)
    assert client.address in cluster.run_nsrebuild("status").stdout


@pytest.mark.parametrize("record", ["session-key", "writable-range", "none"])
def test_admin_client_with_dirty_data_cannot_overwrite_new_data(start_cluster, record):
    cluster = start_cluster(cephx=True)
    old_client = cluster.mount_client(WRITE_BACK_CONF)
    old_client.make_directories("/directory")
    directory_inode = old_client.get_inode("/directory")
    descriptor = old_client.open("/directory/file", os.O_CREAT | os.O_WRONLY, 0o644)
    old_client.write(descriptor, b"first", 0)
    old_client.sync_fs()
    cluster.flush_journals()
    old_client.write(descriptor, b"stale", 0)
    session_key = f"client.{old_client.get_instance_id()}"
    stop_filesystem(cluster)
    destroy_session_records(cluster)
    if record == "session-key":
        damage.set_omap_value(cluster, "mds0_sessionmap", session_key, damage.make_garbage(64))
    if record != "writable-range":
        damage.delete_dirfrags(cluster, directory_inode)

    if record == "none":
        summary = cluster.run_nsrebuild("recover", expected_code=faults.EXIT_PAUSED).stderr
        assert old_client.address not in read_blocklist(cluster)
        (command,) = [line for line in summary.split("\n") if f"blocklist add {old_client.address}" in line]
        assert old_client.address in list_addresses(cluster.query_nsrebuild("status"), "ambiguous")
        cluster.run_tool(*shlex.split(command))
        assert old_client.address not in list_addresses(cluster.query_nsrebuild("status"), "ambiguous")
    cluster.recover_filesystem()

    with cluster.mount_client() as client:
        client.write_file("/directory/file", b"fresh")
    # With no session, the call may never return.
    old_client.timeout = 5
    with pytest.raises(OSError):
        old_client.fsync(descriptor, 0)
    with cluster.mount_client() as client:
        assert client.read_file("/directory/file") == b"fresh"
    assert old_client.address in read_blocklist(cluster)


def test_global_id_alone_blocklists_nobody_after_the_mds_map_was_recreated(start_cluster):
    cluster = start_cluster(cephx=True)
    client = cluster.mount_client()
    session_key = f"client.{client.get_instance_id()}"
    stop_filesystem(cluster)
    destroy_session_records(cluster)
    damage.set_omap_value(cluster, "mds0_sessionmap", session_key, damage.make_garbage(64))
    mds_map.recreate_mds_map(cluster)
    cluster.run_nsrebuild("plan")
    assert client.address not in read_blocklist(cluster)
    assert client.address in list_addresses(cluster.query_nsrebuild("status"), "ambiguous")


@pytest.mark.parametrize("monitor_capability", ["allow *", "allow rw, allow command sessions"])
def test_rbd_clients_and_own_processes_are_neither_blocklisted_nor_listed(start_cluster, monitor_capability):
    cluster = start_cluster(cephx=True)
    cluster.run_tool("ceph", "osd", "pool", "create", "nsrebuild.cephfs")
    operator_key = cluster.create_key("operator", monitor_capability, "allow rw")
    faults.start_agent(cluster, "host0")
    rbd_key = {"mon": "profile rbd", "osd": f"profile rbd pool={cluster.data_pool}"}
    with connect_idle_client(cluster, "rbd", **rbd_key), connect_idle_client(cluster) as admin_address:
        stop_filesystem(cluster)
        destroy_session_records(cluster)
        expected_blocklist = read_blocklist(cluster)
        document = cluster.query_nsrebuild("plan", *operator_key)
    assert read_blocklist(cluster) == expected_blocklist
    # The idle client has the admin key, like the agent.
    assert list_addresses(document, "ambiguous") == [admin_address]


@pytest.mark.parametrize("may_read_keys", [True, False])
def test_only_a_key_that_serves_nothing_but_a_mount_is_blocklisted(start_cluster, may_read_keys):
    cluster = start_cluster(cephx=True)
    cluster.run_tool("ceph", "osd", "pool", "create", "nsrebuild.cephfs")
    monitor_capability = "allow *" if may_read_keys else "allow rw, allow command sessions"
    operator_key = cluster.create_key("operator", monitor_capability, "allow rw")
    mount_key = {"mon": "allow r fsname=cephfs", "mds": "allow rw", "osd": "allow rw tag cephfs data=cephfs"}
    keys = {
        "mount": mount_key,
        "rbd": {**mount_key, "osd": mount_key["osd"] + ", profile rbd pool=images"},
        "provisioner": {
            "mon": "allow r",
            "mgr": "allow rw",
            "mds": "allow *",
            "osd": "allow rw tag cephfs metadata=*",
        },
    }
    cluster.run_tool("ceph", "osd", "pool", "create", "images", "1")
    with contextlib.ExitStack() as stack:
        addresses = {
            name: stack.enter_context(connect_idle_client(cluster, name, **keys[name])) for name in keys
        }
        stop_filesystem(cluster)
        destroy_session_records(cluster)
        document = cluster.query_nsrebuild("plan", *operator_key)
    blocklist = read_blocklist(cluster)
    assert {name for name in keys if addresses[name] in blocklist} == ({"mount"} if may_read_keys else set())
    ambiguous = {name for name in keys if addresses[name] in list_addresses(document, "ambiguous")}
    assert ambiguous == ({"rbd"} if may_read_keys else set(keys))


@pytest.mark.parametrize("answer, cephx", [("blocklist", True), ("ignore", False)])
def test_ambiguous_client_keeps_the_filesystem_offline_until_the_answer(start_cluster, answer, cephx):
    cluster = start_cluster(cephx=cephx)
    old_client = cluster.mount_client()
    stop_filesystem(cluster)
    destroy_session_records(cluster)
    # Only a session that began after the restart of the rank's daemon is known to be later than the failure.
    wait_until(lambda: len(cluster.run_monitor_command("fs dump")["standbys"]) == 2, "both are standbys")
    with connect_idle_client(cluster) as later_address:
        stopped = cluster.recover_without_answer()
        assert "--ambiguous-clients" in stopped.stderr and not cluster.get_mds_map()["up"]
        status = cluster.query_nsrebuild("status")
        assert list_addresses(status, "ambiguous") == [old_client.address]
        assert status["phase"] == "repaired" and status["clients"]["needs_answer"]
        with connect_idle_client(cluster) as latest_address:
            cluster.run_nsrebuild("publish", "--yes", "--ambiguous-clients", answer)
    cluster.wait_until_active()
    blocklisted = read_blocklist(cluster) & {old_client.address, later_address, latest_address}
    assert blocklisted == ({old_client.address} if answer == "blocklist" else set())


def test_agent_does_not_reopen_without_the_answer(cluster):
    cluster.mount_client()
    stop_filesystem(cluster)
    destroy_session_records(cluster)
    faults.start_agent(cluster, "host0")
    log_line = faults.PHASE_LOG_LINES["scan"]
    faults.start_until_logged(cluster, log_line, "recover", "--yes", client_answer=None).kill()
    wait_until(lambda: cluster.query_nsrebuild("status")["state"] != "running", "the agent has stopped")
    status = cluster.query_nsrebuild("status")
    assert status["phase"] == "repaired" and "--ambiguous-clients" in status["outcome"]
    assert not cluster.get_mds_map()["up"]


@pytest.mark.parametrize("is_session_old", [True, False], ids=["intact-records", "later-session"])
def test_mount_key_is_blocklisted_if_its_session_precedes_the_failure(start_cluster, is_session_old):
    cluster = start_cluster(cephx=True)
    key = {"mon": "allow r", "mds": "allow rw", "osd": "allow rw tag cephfs data=cephfs"}
    cluster.mount_client().write_file("/file", b"data")
    if not is_session_old:
        cluster.crash_mds_daemons()
        cluster.fail_filesystem()
        damage.overwrite_journal(cluster, 0, include_header=True)
    with connect_idle_client(cluster) as admin_address, connect_idle_client(
        cluster, "idle", **key
    ) as address:
        if is_session_old:
            stop_filesystem(cluster)
        cluster.recover_filesystem()
    # A journal that has lost its tail looks intact, so an older session with a key for mounting is fenced.
    assert read_blocklist(cluster) & {admin_address, address} == ({address} if is_session_old else set())
    if not is_session_old:
        assert list_addresses(cluster.query_nsrebuild("status"), "ambiguous") == []


def run_on_terminal(cluster, command, answer, *arguments):
    controller, terminal = pty.openpty()
    try:
        os.write(controller, answer)
        command_line = [NSREBUILD, command, "--fs", cluster.filesystem_name, *arguments]
        return subprocess.run(
            command_line, env=cluster.environment, stdin=terminal, capture_output=True, text=True, timeout=120
        )
    finally:
        os.close(controller)
        os.close(terminal)


@pytest.mark.parametrize("confirmation", [(b"y\n",), (b"n\n", "--yes")], ids=["answer", "option"])
def test_plan_asks_on_a_terminal_before_it_blocklists(cluster, confirmation):
    client = cluster.mount_client()
    stop_filesystem(cluster)
    declined = run_on_terminal(cluster, "plan", b"n\n")
    assert client.address not in read_blocklist(cluster)
    assert declined.returncode == faults.EXIT_PAUSED and client.address in declined.stderr
    assert list_addresses(cluster.query_nsrebuild("status"), "pending") == [client.address]
    confirmed = run_on_terminal(cluster, "plan", *confirmation)
    assert confirmed.returncode == 0 and client.address in confirmed.stdout
    assert client.address in read_blocklist(cluster)
    assert list_addresses(cluster.query_nsrebuild("status"), "blocklisted") == [client.address]
    assert "blocklist" in cluster.run_nsrebuild("plan", "--help").stdout.lower()


@pytest.mark.skipif(get_ceph_major_version() >= 18, reason="Debian 13's manager cannot load its modules")
@pytest.mark.parametrize("may_fail_manager", [True, False])
def test_subvolume_commands_work_after_recovery(start_cluster, may_fail_manager):
    cluster = start_cluster(manager=True, cephx=True)

    def create_subvolume(name, **options):
        return cluster.run_tool("ceph", "fs", "subvolume", "create", "cephfs", name, timeout=120, **options)

    def wait_until_module_is_loaded():
        wait_until(lambda: create_subvolume("before", expected_code=None).returncode == 0, "it is loaded")

    wait_until_module_is_loaded()
    cluster.flush_journals()
    stop_filesystem(cluster)
    if may_fail_manager:
        assert "ceph mgr fail" not in cluster.recover_filesystem().stdout
    else:
        monitor_capability = "allow r, allow service log w, " + ", ".join(
            f'allow command "{command}"' for command in ("osd blocklist", "fs set", "mds repaired")
        )
        cluster.run_tool("ceph", "osd", "pool", "create", "nsrebuild.cephfs")
        cluster.run_tool("ceph", "osd", "pool", "application", "enable", "nsrebuild.cephfs", "nsrebuild")
        key = cluster.create_key("operator", monitor_capability, "allow rw")
        command = re.search("`(ceph mgr fail .*?)`", cluster.recover_filesystem(*key).stdout)[1]
        cluster.run_tool(*command.split())
        wait_until_module_is_loaded()
    create_subvolume("after")
    assert {"/volumes/_nogroup/before", "/volumes/_nogroup/after"} <= set(cluster.snapshot_tree())
