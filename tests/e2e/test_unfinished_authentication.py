"""A connection for which librados returns a positive value has failed."""

from harness.faults import EXIT_REFUSED

# librados::Rados::connect() returns 1 if a pause of the process meets its authentication.
STUB_SOURCE = 'extern "C" int _ZN8librados7v14_2_05Rados7connectEv(void*) { return 1; }\n'


def test_instance_is_not_used_after_a_positive_result(cluster):
    source_path, library_path = cluster.directory / "connect.cc", cluster.directory / "connect.so"
    source_path.write_text(STUB_SOURCE)
    cluster.run_tool("c++", "-shared", "-fPIC", source_path, "-o", library_path)
    process = cluster.start_nsrebuild("status", environment={"LD_PRELOAD": str(library_path)})
    exit_code = process.wait(timeout=120)
    assert "no Ceph monitor answered" in process.log_path.read_text()
    assert exit_code == EXIT_REFUSED
