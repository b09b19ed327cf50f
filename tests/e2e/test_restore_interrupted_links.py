"""The repetition of an interrupted restore-attributes makes each hard link that the first run has logged."""

import pytest

from harness.faults import resume_until_exit, start_until_logged
from harness.restore import COMMAND, create_entries, lose_dirfrags, restore_attributes

ALICE, GROUP = 1001, 2001
LINKS = ["/links/a", "/links/sub/b"]  # The command makes the links of one depth at a time.


@pytest.mark.parametrize("is_killed", [False, True], ids=["control", "killed"])
def test_repetition_makes_the_other_links_of_a_file(cluster, is_killed):
    entries = [("/data/", ALICE, GROUP, 0o755), ("/links/", ALICE, GROUP, 0o755)]
    entries += [(path, ALICE, GROUP, 0o755) for path in ("/links/sub/", "/links/sub/f", "/data/file")]
    with cluster.mount_client() as client:
        client.call_function(create_entries, entries)
        for path in LINKS:
            client.link("/data/file", path)
    cluster.flush_journals()
    cluster.run_nsrebuild("backup")
    lose_dirfrags(cluster, ["/links", "/links/sub"])
    options = ("--backup", "latest")
    process = start_until_logged(cluster, "sent the entry", COMMAND, *options, "--yes")
    if is_killed:
        process.kill()
        process.wait()
    else:
        resume_until_exit(process)
    restore_attributes(cluster, *options)
    output = cluster.run_nsrebuild(COMMAND, *options, "--yes").stdout
    tree = cluster.snapshot_tree()
    assert [path for path in LINKS if path in tree] == LINKS, f"logged links are given up: {output}"
