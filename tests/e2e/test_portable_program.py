"""The program that Debian 12 packages runs with the libraries of other distributions and Ceph releases.

In the Debian 13 root, these tests use the host's packages, so one binary runs on Ceph 16 and on Ceph 18.
"""

import os
import re
from pathlib import Path

import pytest

from harness import damage, faults
from harness.checks import assert_usable
from harness.mount import Mount, is_fuse_accessible
from harness.packages import PACKAGE_DIRECTORY, extract_package, find_package
from harness.process import run_program, wait_until
from harness.tree import DATA_FIELDS, assert_trees_equal

CEPH_LIBRARIES = {"librados.so.2", "libcephfs.so.2"}
# librados needs all of these itself.
RUNTIME_LIBRARIES = {"ld-linux-x86-64.so.2", "libc.so.6", "libm.so.6", "libgcc_s.so.1", "libstdc++.so.6"}
# Those of glibc 2.34 and GCC 11, as in RHEL 9, and of the oldest supported librados.
NEWEST_SYMBOL_VERSIONS = {
    "GLIBC": (2, 34),
    "GLIBCXX": (3, 4, 29),
    "CXXABI": (1, 3, 13),
    "GCC": (7, 0, 0),
    "LIBRADOS": (14, 2, 0),
}
# What glibc's manual requires of a replacement for its malloc.
ALLOCATOR_FUNCTIONS = {
    *("malloc", "free", "calloc", "realloc", "aligned_alloc"),
    *("malloc_usable_size", "memalign", "posix_memalign", "pvalloc", "valloc"),
}


def extract_program(package_format, root):
    directory = Path(os.environ.get("NSREBUILD_HOST_PACKAGES", PACKAGE_DIRECTORY))
    if not find_package(directory, "tar.gz").name.endswith("-x86_64.tar.gz"):
        pytest.skip("the packages were not built on Debian 12 for x86-64")
    return extract_package(find_package(directory, package_format), root) / "usr/bin/nsrebuild"


@pytest.fixture
def program_path(tmp_path):
    return extract_program("tar.gz", tmp_path)


def test_libraries_and_symbol_versions(program_path):
    dynamic_section = run_program("readelf", "--dynamic", program_path).stdout
    libraries = set(re.findall(r"\(NEEDED\).*\[(.*)\]", dynamic_section))
    assert "librados.so.2" in libraries and libraries <= CEPH_LIBRARIES | RUNTIME_LIBRARIES
    assert not re.search("RPATH|RUNPATH", dynamic_section)

    versions = re.findall(r"Name: (\S+)", run_program("readelf", "--version-info", program_path).stdout)
    assert "GLIBC_2.2.5" in versions
    for version in versions:
        prefix, number = version.split("_", 1)
        assert tuple(map(int, number.split("."))) <= NEWEST_SYMBOL_VERSIONS[prefix], version

    # Binds every symbol to this host's libraries, and reports those that are missing or have another size.
    result = run_program("ldd", "--function-relocs", program_path)
    assert not re.search("not found|undefined symbol|different size", result.stdout + result.stderr)


def test_program_exports_only_its_allocator_and_copied_variables(program_path):
    """Ceph's libraries would bind to any other export instead of their own version of Boost or fmt."""
    exports = run_program("nm", "--dynamic", "--defined-only", "--extern-only", program_path).stdout
    relocations = run_program("readelf", "--relocs", "--wide", program_path).stdout
    copied_addresses = set(re.findall(r"R_X86_64_COPY +(\w+)", relocations))
    addresses = {name: address for address, _, name in map(str.split, exports.splitlines())}
    allocator_names = ALLOCATOR_FUNCTIONS | {name for name in addresses if re.match("_Z(nw|na|dl|da)", name)}
    assert allocator_names | {"_Znwm", "_ZdlPv"} <= addresses.keys()
    other_addresses = {address for name, address in addresses.items() if name not in allocator_names}
    assert copied_addresses and other_addresses == copied_addresses


@pytest.mark.parametrize("package_format", ["tar.gz", "rpm"])
def test_packaged_program_recovers_a_cluster(start_cluster, tmp_path, monkeypatch, package_format):
    program_path = extract_program(package_format, tmp_path)
    monkeypatch.chdir(tmp_path)
    cluster = start_cluster(cephx=True)
    cluster.program_path = program_path
    client = cluster.mount_client()
    client.make_directories("/flushed/nested")
    client.write_file("/flushed/nested/file", b"only a backtrace names this file")
    client.sync_fs()
    cluster.flush_journals()
    client.write_file("/journaled", b"only the journal names this file")
    client.sync_fs()
    expected = client.snapshot_tree()
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_dirfrags(cluster, expected["/flushed"].inode, expected["/flushed/nested"].inode)

    agent = cluster.start_nsrebuild("agent", "--threads", 2)
    wait_until(lambda: "is ready" in agent.log_path.read_text(), "the agent is ready")
    assert Path(f"/proc/{agent.pid}/exe").samefile(program_path)
    cluster.recover_filesystem("--keep-offline")
    if is_fuse_accessible():
        with Mount(cluster) as mount:
            assert (mount / "/flushed/nested/file").read_bytes() == b"only a backtrace names this file"
    cluster.recover_filesystem()
    assert agent.poll() is None
    assert_trees_equal(assert_usable(cluster, recover_again=False), expected, DATA_FIELDS)


def run_status(program_path, expected_code, **variables):
    """Returns the error message. The configuration file does not exist, so no connection is attempted."""
    arguments = ("status", "--fs", "cephfs", "--conf", program_path.with_name("missing.conf"))
    environment = {**os.environ, **variables}
    return run_program(program_path, *arguments, env=environment, expected_code=expected_code).stderr


def test_untested_librados_needs_the_override(program_path):
    version = {"ceph_debug_version_for_testing": "19.2.3"}
    message = run_status(program_path, faults.EXIT_REFUSED, **version)
    assert "librados 19.2.3 on this host is untested" in message and "missing.conf" not in message
    (variable,) = re.findall(r"set (\w+)=1", message)
    message = run_status(program_path, None, **version, **{variable: "1"})
    assert "using the untested librados 19.2.3" in message and "missing.conf" in message


def test_librados_without_an_imported_function_is_refused(program_path):
    """Renames an import in the program, which has the effect of a changed signature in librados."""
    content = program_path.read_bytes()
    program_path.write_bytes(content.replace(b"5Rados11mgr_command", b"5Rados11old_command"))
    message = run_status(program_path, faults.EXIT_REFUSED, NSREBUILD_ALLOW_UNTESTED_LIBRADOS="1")
    assert re.search(r"lacks functions that this build of nsrebuild calls: \w+old_command\w+;", message)


def test_agent_spec_checks_librados_before_it_connects(program_path):
    """Unlike the other commands, it also opens a connection for the key database."""
    arguments = ("agent-spec", "--fs", "cephfs", "--format", "cephadm", "--image", "image")
    arguments += ("--conf", program_path.with_name("missing.conf"))
    environment = {**os.environ, "ceph_debug_version_for_testing": "19.2.3"}
    result = run_program(program_path, *arguments, env=environment, expected_code=faults.EXIT_REFUSED)
    assert "librados 19.2.3 on this host is untested" in result.stderr
