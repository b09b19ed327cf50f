"""A job uses the scratch pool if its key may, and never depends on it."""

from harness import damage
from harness.checks import assert_usable

SCRATCH_POOL = "nsrebuild.cephfs.scratch"


def test_job_does_not_depend_on_the_scratch_pool(start_cluster, tmp_path):
    cluster = start_cluster(cephx=True)
    with cluster.mount_client() as client:
        client.make_directories("/project")
        client.write_file("/project/file", b"data")
        tree = client.snapshot_tree()
    cluster.fail_flushed_filesystem()
    damage.delete_dirfrags(cluster, tree["/project"].inode)
    cluster.run_monitor_command("osd pool create", pool=SCRATCH_POOL, pg_num=4)
    cluster.run_monitor_command("osd pool application enable", pool=SCRATCH_POOL, app="nsrebuild")
    cluster.run_nsrebuild("create-keys", "--output-directory", tmp_path)
    operator_key = ("--id", "nsrebuild", "--keyring", tmp_path / "ceph.client.nsrebuild.keyring")

    def list_scratch_objects():
        return cluster.run_tool("rados", "--pool", SCRATCH_POOL, "--all", "ls").stdout

    cluster.run_nsrebuild("plan", *operator_key)
    audit_log = cluster.read_audit_log()
    assert "run." in list_scratch_objects()
    cluster.run_nsrebuild("cleanup", "--discard-audit-log", *operator_key)
    assert not list_scratch_objects()

    pools = (cluster.metadata_pool, cluster.data_pool, "nsrebuild.cephfs")
    osd_capability = ", ".join(f"allow rwx pool={pool}" for pool in pools)
    earlier_key = cluster.create_key("earlier", "allow *", osd_capability)
    assert "the scratch pool is unusable" in cluster.run_nsrebuild("plan", *earlier_key).stderr
    assert cluster.read_audit_log() == audit_log
    cluster.run_nsrebuild("cleanup", "--discard-audit-log", *earlier_key)

    cluster.run_nsrebuild("plan")
    cluster.run_tool("ceph", "osd", "pool", "rm", SCRATCH_POOL, SCRATCH_POOL, "--yes-i-really-really-mean-it")
    cluster.recover_filesystem()
    assert cluster.snapshot_tree()["/project/file"].size == 4
    assert_usable(cluster, recover_again=False)
