"""A configuration file that works with Ceph's tools must work with nsrebuild."""

import shutil
import socket

SHORT_HOST_NAME = socket.gethostname().partition(".")[0]


def write_conf(cluster, conf_path, keyring_name, keyring_option):
    """Copies the admin's keyring to `keyring_name`, beside `conf_path`, and checks that `rados` finds it."""
    shutil.copy(cluster.directory / "keyring", conf_path.parent / keyring_name)
    section = f"[client.admin]\nkeyring = {conf_path.parent}/{keyring_option}\n"
    conf_path.write_text(cluster.conf_path.read_text() + section)
    cluster.run_tool("rados", "--conf", conf_path, "lspools")


def assert_keyring_is_found(start_cluster, conf_path, keyring_name, keyring_option):
    cluster = start_cluster(cephx=True)
    write_conf(cluster, conf_path, keyring_name, keyring_option)
    cluster.run_nsrebuild("preflight", "--threads", 1, "--conf", conf_path)


def test_host_expands_to_the_host_name(start_cluster, tmp_path):
    assert_keyring_is_found(start_cluster, tmp_path / "ceph.conf", SHORT_HOST_NAME, "$host")


def test_cluster_expands_to_the_name_of_the_configuration_file(start_cluster, tmp_path):
    assert_keyring_is_found(start_cluster, tmp_path / "second.conf", "second.keyring", "$cluster.keyring")


def test_control_default_cluster_name(start_cluster, tmp_path):
    assert_keyring_is_found(start_cluster, tmp_path / "ceph.conf", "ceph.keyring", "$cluster.keyring")


def test_keys_of_a_second_cluster_keep_the_keyrings_of_the_default_cluster(start_cluster, tmp_path):
    cluster = start_cluster(cephx=True)
    write_conf(cluster, tmp_path / "second.conf", "admin.keyring", "admin.keyring")
    default_keyring_path = tmp_path / "ceph.client.nsrebuild-backup.keyring"
    default_keyring_path.write_text("key of the default cluster")
    cluster.run_nsrebuild("create-keys", "--conf", tmp_path / "second.conf", "--output-directory", tmp_path)
    is_kept = default_keyring_path.read_text() == "key of the default cluster"
    assert (is_kept, (tmp_path / "second.client.nsrebuild-backup.keyring").exists()) == (True, True)
