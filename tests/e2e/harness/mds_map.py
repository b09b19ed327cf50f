"""Changes to the MDS map of a cluster's filesystem."""

from harness.process import wait_until


def set_rank_count(cluster, rank_count):
    """Sets max_mds, and waits until exactly that many ranks are in and active."""
    cluster.run_monitor_command("fs set", fs_name=cluster.filesystem_name, var="max_mds", val=str(rank_count))
    cluster.rank_count = rank_count
    wait_until(lambda: len(cluster.get_mds_map()["in"]) == rank_count, f"{rank_count} ranks are in")
    cluster.wait_until_active()


def recreate_mds_map(cluster, first_data_pool=None):
    """Follows Ceph's procedure for a lost monitor store. The filesystem must be failed."""
    cluster.run_monitor_command("fs rm", fs_name=cluster.filesystem_name, yes_i_really_mean_it=True)
    cluster.run_monitor_command(
        "fs new",
        fs_name=cluster.filesystem_name,
        metadata=cluster.metadata_pool,
        data=first_data_pool or cluster.data_pool,
        force=True,
        recover=True,
    )
    cluster.rank_count = 1


def attach_data_pool(cluster, pool_name):
    """Creates the pool if it does not exist."""
    if pool_name not in cluster.run_monitor_command("osd pool ls"):
        cluster.run_monitor_command("osd pool create", pool=pool_name, pg_num=4)
    # Ceph 18 refuses a pool that is tagged as a data pool, even of this filesystem.
    if "cephfs" in cluster.run_monitor_command("osd pool application get", pool=pool_name):
        cluster.run_monitor_command("osd pool application rm", pool=pool_name, app="cephfs", key="data")
    cluster.run_monitor_command("fs add_data_pool", fs_name=cluster.filesystem_name, pool=pool_name)
