"""`create-keys`. test_runbook.py shows that its keys suffice for every step, and permit nothing else."""

import re
import stat

import pytest

from harness.faults import EXIT_REFUSED
from harness.mds_map import attach_data_pool
from harness.process import E2E_DIRECTORY

KEY_NAMES = [f"client.nsrebuild{suffix}" for suffix in ("", "-agent", "-mount", "-reader", "-backup")]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(cephx=True)


def create_keys(cluster, directory, *arguments):
    """Returns the state of each key."""
    keys = cluster.query_nsrebuild("create-keys", "--output-directory", directory, *arguments)["keys"]
    assert [key["name"] for key in keys] == KEY_NAMES
    return [key["state"] for key in keys]


def read_keys(cluster):
    return {key["entity"]: key for key in cluster.run_monitor_command("auth ls")["auth_dump"]}


def is_permitted(cluster, directory, key_name, pool_name, *arguments):
    options = ("--name", key_name, "--keyring", directory / f"ceph.{key_name}.keyring", "--pool", pool_name)
    result = cluster.run_tool("rados", *options, *arguments, expected_code=None)
    assert result.returncode == 0 or "not permitted" in result.stderr, result.stderr
    return result.returncode == 0


def test_repetition_changes_no_key_and_restores_private_files(cluster, tmp_path):
    paths = [tmp_path / f"ceph.{name}.keyring" for name in KEY_NAMES]

    def assert_private_keyrings():
        assert set(tmp_path.iterdir()) == set(paths)
        for name, path in zip(KEY_NAMES, paths):
            assert path.lstat().st_mode == stat.S_IFREG | 0o600
            assert path.read_text().split() == [f"[{name}]", "key", "=", keys[name]["key"]]

    cluster.run_nsrebuild("create-keys", "--output-directory", tmp_path, umask=0)
    keys = read_keys(cluster)
    assert_private_keyrings()

    paths[0].chmod(0o644)
    paths[1].write_text("")
    paths[2].unlink()
    assert create_keys(cluster, tmp_path) == ["unchanged"] * 5
    assert read_keys(cluster) == keys
    assert_private_keyrings()


def test_existing_key_keeps_its_secret_and_capabilities(cluster, tmp_path):
    name, existing_grant = "client.nsrebuild-reader", "allow r pool=nsrebuild.cephfs2"
    cluster.run_tool("ceph", "auth", "get-or-create", name, "mds", "allow r", "osd", existing_grant)
    secret = read_keys(cluster)[name]["key"]
    assert create_keys(cluster, tmp_path) == ["created"] * 3 + ["extended", "created"]
    key = read_keys(cluster)[name]
    assert key["key"] == secret
    assert key["caps"] == {
        "mds": "allow r",
        "mon": "allow r",
        "osd": f"{existing_grant}, allow r tag cephfs metadata=cephfs, allow r tag cephfs data=cephfs, "
        "allow r pool=nsrebuild.cephfs, allow r pool=nsrebuild.cephfs.backups",
    }


def test_keys_reach_untagged_and_named_pools(cluster, tmp_path):
    attach_data_pool(cluster, "untagged")
    cluster.run_monitor_command("osd pool application rm", pool="untagged", app="cephfs", key="data")
    for pool_name in ("own state", "earlier", "unrelated"):
        cluster.run_monitor_command("osd pool create", pool=pool_name, pg_num=1)
    create_keys(cluster, tmp_path, "--state-pool", "own state", "--read-pool", "earlier")

    expected_rights = {"untagged": "rw", "own state": "rw", "earlier": "r", "unrelated": ""}
    for pool_name, rights in expected_rights.items():
        arguments = (cluster, tmp_path, "client.nsrebuild-agent", pool_name)
        assert is_permitted(*arguments, "ls") == ("r" in rights), pool_name
        assert is_permitted(*arguments, "create", "object") == ("w" in rights), pool_name


def test_backup_timer_needs_no_other_key_and_reads_no_file(cluster, tmp_path):
    create_keys(cluster, tmp_path)
    unit = (E2E_DIRECTORY.parents[1] / "packaging/nsrebuild-backup@.service").read_text()
    keyring_name = re.search(r"^LoadCredential=keyring:/etc/ceph/(.*)", unit, re.MULTILINE)[1]
    arguments = re.search(r"^ExecStart=nsrebuild backup --fs %i (.*)", unit, re.MULTILINE)[1]
    arguments = arguments.replace("${CREDENTIALS_DIRECTORY}/keyring", str(tmp_path / keyring_name))
    default_options = re.search('"NSREBUILD_BACKUP_OPTIONS=(.*)"', unit)[1]
    arguments = arguments.replace("$NSREBUILD_BACKUP_OPTIONS", default_options)
    assert cluster.query_nsrebuild("backup", *arguments.split())["state"] == "complete"
    key = (cluster, tmp_path, "client.nsrebuild-backup")
    assert not is_permitted(*key, cluster.metadata_pool, "create", "object")
    assert not is_permitted(*key, cluster.data_pool, "ls")


def test_keys_of_a_filesystem_named_all_reach_no_other(cluster, tmp_path):
    for pool_name in ("all_metadata", "all_data"):
        cluster.run_monitor_command("osd pool create", pool=pool_name, pg_num=1)
    cluster.run_tool("ceph", "fs", "flag", "set", "enable_multiple", "true", "--yes-i-really-mean-it")
    cluster.run_tool("ceph", "fs", "new", "all", "all_metadata", "all_data")
    other_pool_name, cluster.filesystem_name = cluster.data_pool, "all"
    create_keys(cluster, tmp_path)
    assert is_permitted(cluster, tmp_path, "client.nsrebuild-reader", "all_data", "ls")
    assert not is_permitted(cluster, tmp_path, "client.nsrebuild-reader", other_pool_name, "ls")


def test_refusal_creates_no_key_and_no_file(cluster, tmp_path):
    limited_key = cluster.create_key("limited", "allow rw", "allow r")
    keys = read_keys(cluster)

    def read_refusal(*arguments, directory=tmp_path):
        arguments += ("--output-directory", directory)
        return cluster.run_nsrebuild("create-keys", *arguments, expected_code=EXIT_REFUSED).stderr

    assert "--output-directory" in read_refusal(directory=tmp_path / "absent")
    assert "Not a directory" in read_refusal(directory=cluster.conf_path)
    assert "pool 'absent' does not exist" in read_refusal("--read-pool", "absent")
    assert "cannot be written in a cephx capability" in read_refusal("--state-pool", "state, old")
    assert "client.limited lacks a monitor capability" in read_refusal(*limited_key)
    cluster.filesystem_name = "misspelled"
    assert "cephfs" in read_refusal()
    assert read_keys(cluster) == keys and not list(tmp_path.iterdir())
