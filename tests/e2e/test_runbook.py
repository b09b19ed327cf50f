"""Runs the commands of docs/runbook.md on a cluster with cephx, with the keys that the runbook creates.

Lines that start with clush or apt-get are skipped. Agents run the command line of the systemd unit.
"""

import json
import re
import shlex

import pytest

from harness import damage, faults
from harness.checks import assert_usable
from harness.mds_map import attach_data_pool, set_rank_count
from harness.mount import Mount, is_fuse_accessible
from harness.process import BUILD_DIRECTORY, E2E_DIRECTORY, run_program, wait_until
from harness.tree import DATA_FIELDS, assert_trees_equal, exclude_subtree

SOURCE_DIRECTORY = E2E_DIRECTORY.parents[1]
URGENT_FILE = "/projects/urgent/file"


def read_section(title):
    """Returns the shell commands under the heading that ends with `title`."""
    sections = re.split(r"^#+ ", (SOURCE_DIRECTORY / "docs/runbook.md").read_text(), flags=re.MULTILINE)
    (section,) = (text for text in sections if text.split("\n")[0].endswith(title))
    return "".join(re.findall(r"^```sh\n(.*?)^```", section, re.MULTILINE | re.DOTALL))


def run_section(cluster, title, **options):
    """Answers every question with yes. Skips `nsrebuild mount`, which does not return."""
    script = re.sub(r"^(clush|apt-get|nsrebuild mount|mkdir) .*", "", read_section(title), flags=re.MULTILINE)
    environment = {**cluster.environment, "FS": "cephfs"}
    environment["PATH"] = f"{BUILD_DIRECTORY}:{environment['PATH']}"
    script = script.replace("/etc/ceph", str(cluster.directory))
    return run_program(
        "bash", "-ec", script, env=environment, cwd=cluster.directory, stdin_text="y\n", **options
    )


def start_mount(cluster, index):
    """Runs the runbook's `nsrebuild mount` command with that index."""
    pattern = r'^nsrebuild mount --fs "\$FS" (.*) /mnt/recovery$'
    arguments = re.findall(pattern, read_section("Serve urgent directories"), re.MULTILINE)[index]
    return Mount(cluster, *arguments.split(), client_answer=None)


def start_agent(cluster):
    unit = (SOURCE_DIRECTORY / "packaging/nsrebuild-agent@.service").read_text()
    name, path = re.search(r"^LoadCredential=(\w+):/etc/ceph/(.*)", unit, re.MULTILINE).groups()
    arguments = re.search(r"^ExecStart=nsrebuild agent --fs %i (.*)", unit, re.MULTILINE)[1]
    arguments = arguments.replace("${CREDENTIALS_DIRECTORY}/" + name, str(cluster.directory / path))
    agent = cluster.start_nsrebuild(
        "agent", *shlex.split(arguments.replace("$NSREBUILD_AGENT_OPTIONS", "--threads 2"))
    )
    wait_until(lambda: "is ready" in agent.log_path.read_text(), "the agent is ready")
    return agent


def configure_keyrings(cluster):
    with cluster.conf_path.open("a") as conf_file:
        conf_file.write(
            f"\n[client]\nkeyring = {cluster.directory}/ceph.$name.keyring,{cluster.directory}/keyring\n"
        )


def test_lost_monitor_store(start_cluster):
    cluster = start_cluster(ranks=2, cephx=True)
    configure_keyrings(cluster)
    attach_data_pool(cluster, "second")
    client = cluster.mount_client()
    client.make_directories("/pinned/nested")
    client.setxattr("/pinned", "ceph.dir.layout.pool", b"second", 0)
    cluster.pin_directory(client, "/pinned", 1)
    client.write_file("/pinned/file", b"data")
    client.sync_fs()
    expected = client.snapshot_tree()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    cluster.run_tool("ceph", "fs", "rm", cluster.filesystem_name, "--yes-i-really-mean-it")

    cluster.environment.update(
        METADATA_POOL=cluster.metadata_pool, FIRST_DATA_POOL=cluster.data_pool, FURTHER_DATA_POOLS="second"
    )
    run_section(cluster, "After a lost monitor store")
    run_section(cluster, "Create the keys")
    cluster.recover_filesystem("--id", "nsrebuild")
    set_rank_count(cluster, 2)
    assert_trees_equal(assert_usable(cluster, recover_again=False), expected, DATA_FIELDS)


@pytest.fixture
def prepared_cluster(start_cluster):
    """A damaged filesystem after steps 1 to 4. Its `expected_tree` is the tree before the damage."""
    conf = {"osd_class_dir": BUILD_DIRECTORY / "rados-classes"}
    cluster = start_cluster(cephx=True, conf=conf, device_access=False)  # The scan must need the class.
    configure_keyrings(cluster)
    client = cluster.mount_client()
    for path in (URGENT_FILE, "/projects/other/file"):
        client.make_directories(path.removesuffix("/file"))
        client.write_file(path, b"data")
    client.sync_fs()
    cluster.expected_tree = client.snapshot_tree()
    cluster.flush_journals()
    # The client keeps its session, so the job must blocklist it.
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_dirfrags(
        cluster, *(cluster.expected_tree[f"/projects/{name}"].inode for name in ("urgent", "other"))
    )
    damage.overwrite_journal(cluster, 0, include_header=True)
    cluster.run_monitor_command("fs set", fs_name="cephfs", var="joinable", val="true")
    wait_until(lambda: cluster.get_mds_map()["damaged"], "rank 0 is marked damaged")

    for title in ("stop the filesystem", "Create the keys", "Install the object class"):
        run_section(cluster, title)
    cluster.stop_daemons("osd")
    cluster.start_daemons("osd")
    cluster.skip_mds_logs()
    return cluster


@pytest.mark.skipif(not is_fuse_accessible(), reason="this user cannot open /dev/fuse")
def test_every_step(prepared_cluster):
    cluster = prepared_cluster
    agent = start_agent(cluster)
    run_section(cluster, "Plan")
    assert "attributes-lost" in run_section(cluster, "Review").stdout
    run_section(cluster, "Repair and verify")
    assert "Restored" in run_section(cluster, "Undo").stdout

    run_section(cluster, "Plan")
    run_section(cluster, "Serve urgent directories")
    with start_mount(cluster, 0) as mount:
        assert (mount / URGENT_FILE).read_bytes() == b"data"
    # Leaving the block kills the mount, so the second one must blocklist it.
    for name in ("first", "second"):
        with start_mount(cluster, 1) as mount:
            (mount / "/projects/urgent/new").mkdir(exist_ok=True)
            (mount / f"/projects/urgent/new/{name}").write_bytes(b"new")
    run_section(cluster, "Repair and verify")
    run_section(cluster, "Reopen", expected_code=faults.EXIT_PAUSED)
    run_section(cluster, "Confirm the client check")
    run_section(cluster, "Let the users back in")
    assert agent.poll() is None and "warn" not in agent.log_path.read_text()
    run_section(cluster, "Clean up")

    entity_names = [key["entity"] for key in cluster.run_monitor_command("auth ls")["auth_dump"]]
    assert [name for name in entity_names if "nsrebuild" in name] == ["client.nsrebuild-backup"]
    (export_path,) = cluster.directory.glob("audit-*.jsonl")
    assert [json.loads(line) for line in export_path.read_text().splitlines()]
    tree = assert_usable(cluster)
    assert tree["/projects/urgent/new/second"].size == 3
    assert_trees_equal(exclude_subtree(tree, "/projects/urgent/new"), cluster.expected_tree, DATA_FIELDS)


def test_agent_key_suffices_to_coordinate(prepared_cluster):
    cluster = prepared_cluster
    command = faults.start_until_logged(
        cluster, faults.PHASE_LOG_LINES["fence"], "recover", "--yes", "--id", "nsrebuild"
    )
    command.kill()
    start_agent(cluster)
    status = faults.wait_until_request_ends(cluster)
    assert (status["state"], status["phase"]) == ("succeeded", "finished"), status["outcome"]
    if "class nsrebuild is disabled" not in (cluster.directory / "log/osd.0.log").read_text(errors="replace"):
        assert status["scan"]["osd_decoded_object_count"] > 0
    assert_trees_equal(assert_usable(cluster), cluster.expected_tree, DATA_FIELDS)


def test_keys_permit_nothing_else(prepared_cluster):
    cluster = prepared_cluster
    cluster.run_tool("ceph", "osd", "pool", "create", "unrelated", 1)
    run_section(cluster, "Plan")
    for key, command in [
        ("nsrebuild", "ceph osd pool set unrelated min_size 1"),
        ("nsrebuild", "ceph auth ls"),
        ("nsrebuild-agent", "ceph fs set cephfs session_timeout 90"),
        ("nsrebuild-agent", "ceph osd set noout"),
        ("nsrebuild-agent", "rados --pool unrelated ls"),
        ("nsrebuild-mount", "ceph fs set cephfs joinable true"),
        ("nsrebuild-reader", "rados --pool cephfs_data create object"),
    ]:
        result = cluster.run_tool(*command.split(), "--id", key, expected_code=None)
        assert re.search("access denied|not permitted", result.stderr), (key, command, result.stderr)

    # The operator's key notices another program's write.
    damage.delete_dirfrags(cluster, cluster.expected_tree["/projects"].inode)
    assert "another program" in run_section(cluster, "Reopen", expected_code=faults.EXIT_REFUSED).stderr


def test_abandoned_job_names_its_clients_and_damaged_ranks(prepared_cluster):
    cluster = prepared_cluster
    run_section(cluster, "Plan")
    output = run_section(cluster, "Abandon").stdout
    assert "Blocklisted former clients" in output and "ceph mds repaired cephfs:0" in output
    assert cluster.query_nsrebuild("status")["phase"] == "abandoned"
