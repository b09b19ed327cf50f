"""`cleanup` must not delete the only record of what `restore-attributes` has changed."""

import resource
import subprocess

import pytest

from harness.faults import EXIT_REFUSED
from harness.process import NSREBUILD
from harness.restore import COMMAND, create_entries, lose_dirfrags
from test_restore_interruption import start_until_question

ALICE, GROUP = 1001, 2001
EXPORT_ARGUMENTS = {"audit": ["audit"], "change-log": [COMMAND, "--show-log"]}


def lose_attributes(cluster):
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/d/", ALICE, GROUP, 0o700), ("/d/file", ALICE, GROUP, 0o600)])
    lose_dirfrags(cluster, ["/d"])


def export_log(cluster, name, path, max_bytes=resource.RLIM_INFINITY):
    """`max_bytes` stands for a full disk. Returns the exit code."""
    with path.open("wb") as output:
        return subprocess.run(
            [NSREBUILD, *EXPORT_ARGUMENTS[name], "--fs", cluster.filesystem_name],
            env=cluster.environment,
            stdout=output,
            stderr=subprocess.DEVNULL,
            timeout=120,
            restore_signals=False,  # SIGXFSZ stays ignored, so the write fails.
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (max_bytes, max_bytes)),
        ).returncode


@pytest.mark.parametrize("name", EXPORT_ARGUMENTS, ids=["control-audit", "change-log"])
def test_cleanup_refuses_after_a_failed_export_has_truncated_the_file(cluster, tmp_path, name):
    lose_attributes(cluster)
    cluster.run_nsrebuild(COMMAND, "--yes", "--infer")
    for other_name in EXPORT_ARGUMENTS:
        assert export_log(cluster, other_name, tmp_path / other_name) == 0
    assert export_log(cluster, name, tmp_path / name, max_bytes=10) != 0

    result = cluster.run_nsrebuild("cleanup", expected_code=None)

    assert result.returncode == EXIT_REFUSED, f"the log is deleted, and its export is cut: {result.stdout}"


@pytest.mark.parametrize("runs_cleanup", [False, True], ids=["control", "cleanup"])
def test_no_change_is_made_without_a_readable_log(cluster, runs_cleanup):
    """`cleanup` runs while `restore-attributes` plans its changes or asks."""
    lose_attributes(cluster)
    process = start_until_question(cluster, "no such log line", "--infer")
    if runs_cleanup:
        cluster.read_audit_log()
        cluster.run_nsrebuild("cleanup", expected_code=None)
    process.communicate(b"y\n", timeout=120)

    result = cluster.run_nsrebuild(COMMAND, "--show-log", expected_code=None)

    is_changed = cluster.snapshot_tree()["/d/file"].uid == ALICE
    assert is_changed == ("/d/file" in result.stdout), f"the change has no readable record: {result.stderr}"
