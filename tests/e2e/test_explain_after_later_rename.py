"""`explain` calls no file of an uncertain subtree intact, also if users have renamed that subtree since."""

import pytest

from harness import damage


@pytest.mark.parametrize("directory", ["/project", "/renamed"])
def test_file_of_an_uncertain_subtree_is_not_intact(start_cluster, directory):
    cluster = start_cluster(ranks=2)
    with cluster.mount_client() as client:
        client.make_directories("/project/run")
        cluster.pin_directory(client, "/project", 1)
        client.write_file("/project/run/file", b"data")
    cluster.fail_flushed_filesystem()
    damage.overwrite_journal(cluster, 1, include_header=True)
    cluster.recover_filesystem()
    with cluster.mount_client() as client:
        client.rename("/project", directory)
    cluster.flush_journals()
    answer = cluster.run_nsrebuild("explain", f"{directory}/run/file").stdout
    assert "it is intact" not in answer, "a file of an uncertain subtree is called intact"
