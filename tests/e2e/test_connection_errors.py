"""A connection that cannot succeed ends with a message that names the cause."""

import base64
import os
import struct

import pytest

from harness.faults import EXIT_REFUSED
from harness.process import NSREBUILD, run_program

AES256K_SECRET = base64.b64encode(struct.pack("<HQH", 2, 0, 32) + bytes(range(32))).decode()
AES_SECRET = base64.b64encode(struct.pack("<HQH", 1, 0, 16) + bytes(range(16))).decode()

needs_mount_namespace = pytest.mark.skipif(
    os.geteuid() != 0 or not os.path.ismount("/"), reason="a private resolv.conf needs root, and no chroot"
)

# Runs its arguments beside a DNS server that knows no name, and prints the number of queries.
DNS_SERVER_SCRIPT = """
import socket, subprocess, sys
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 53))
server.settimeout(0.05)
process, query_count = subprocess.Popen(sys.argv[1:]), 0
while process.poll() is None:
    try:
        query, address = server.recvfrom(512)
    except TimeoutError:
        continue
    query_count += 1
    server.sendto(query[:2] + bytes([0x81, 0x83]) + query[4:], address)
print(query_count)
sys.exit(process.returncode)
"""


def run_without_configuration(directory, ceph_arguments):
    """Returns the error message and the number of DNS queries. No default path has a file for the cluster."""
    (directory / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    script = 'ip link set lo up && mount --bind resolv.conf /etc/resolv.conf && exec "$@"'
    result = run_program(
        *("unshare", "--mount", "--net", "sh", "-c", script, "sh"),
        *("/usr/bin/python3", "-c", DNS_SERVER_SCRIPT, NSREBUILD, "status", "--fs", "cephfs"),
        env={"PATH": os.environ["PATH"], "CEPH_ARGS": f"--cluster absent {ceph_arguments}"},
        cwd=directory,
        expected_code=EXIT_REFUSED,
    )
    return result.stderr, int(result.stdout)


@needs_mount_namespace
def test_missing_configuration_is_refused_without_a_dns_query(tmp_path):
    message, query_count = run_without_configuration(tmp_path, "")
    assert query_count == 0
    assert "/etc/ceph/absent.conf does not exist" in message and "--mon-host" in message


@needs_mount_namespace
def test_requested_dns_lookup_needs_no_configuration(tmp_path):
    message, query_count = run_without_configuration(tmp_path, "--mon-dns-srv-name ceph-mon")
    assert query_count > 0 and "no Ceph monitor is configured" in message


def test_monitor_address_needs_no_configuration(start_cluster):
    cluster = start_cluster(cephx=True)
    address = cluster.connect_rados().conf_get("mon_host")
    environment = {"CEPH_ARGS": f"--cluster absent --mon-host {address}"}
    arguments = ("create-keys", "--fs", "cephfs", "--keyring", "keyring", "--output-directory", ".")
    run_program(NSREBUILD, *arguments, env=environment, cwd=cluster.directory)
    assert (cluster.directory / "absent.client.nsrebuild.keyring").exists()


def test_key_type_that_librados_lacks_is_named(start_cluster):
    cluster = start_cluster(cephx=True)
    path = cluster.directory / "other.keyring"

    def read_error(text, *arguments):
        path.write_text(text)
        message = cluster.run_nsrebuild("status", *arguments, expected_code=EXIT_REFUSED).stderr
        assert AES256K_SECRET not in message
        return message

    message = read_error(f"[client.admin]\n\tkey = {AES256K_SECRET}\n", "--keyring", path)
    assert f"[client.admin] in {path} has the type aes256k" in message and "19.2.6" in message
    mixed_keyring = (cluster.directory / "keyring").read_text() + f"[client.new]\r\nkey={AES256K_SECRET}\r\n"
    assert f"[client.new] in {path} has the type aes256k" in read_error(mixed_keyring, "--keyring", path)
    wrong_keyring = f"[client.admin]\nkey = {AES_SECRET}\n"
    assert "check --id and --keyring" in read_error(wrong_keyring, "--keyring", path)
    for ceph_arguments in (f"--keyfile {path}", f"--key {AES256K_SECRET}"):
        cluster.environment["CEPH_ARGS"] = ceph_arguments
        assert "has the type aes256k" in read_error(AES256K_SECRET + "\n")
