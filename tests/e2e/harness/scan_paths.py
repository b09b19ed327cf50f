"""What the tests of the scan paths share: a damaged tree with every kind of object, and a plan's result."""

from harness import damage
from harness.process import BUILD_DIRECTORY, get_ceph_major_version, wait_until

CLASS_CONF = {
    "osd_class_dir": BUILD_DIRECTORY / "rados-classes",
    "osd_class_load_list": "*",
    "osd_class_default_list": "*",
}
# On any other release the class must disable itself, and the tests check the fallback's result.
IS_CLASS_SUPPORTED = get_ceph_major_version() == 16


class PlanResult:
    """Runs `plan --restart`. `content` is everything that must not depend on the scan path."""

    def __init__(self, cluster, *arguments):
        job = cluster.query_nsrebuild("plan", "--restart", *arguments)
        scan = job["scan"]
        self.osd_fraction = scan.pop("osd_decoded_object_count") / scan["listed_object_count"]
        self.device_fraction = scan.pop("device_decoded_object_count") / scan["listed_object_count"]
        self.fallback_counts = job["device_fallback_counts"]
        self.content = scan, job["plan"], cluster.read_audit_log()


def start_with_osd_down(start_cluster):
    """Once started, OSD 0 returns as a primary before it has the objects that were written meanwhile."""
    conf = {
        "osd_pool_default_min_size": 1,
        "osd_async_recovery_min_cost": 10**6,
        "osd_recovery_delay_start": 3600,
    }
    cluster = start_cluster(osds=2, replicas=2, conf=conf)
    cluster.stop_daemons("osd.0")
    cluster.run_tool("ceph", "osd", "down", 0)
    return cluster


def add_erasure_coded_pool(cluster):
    cluster.run_tool(
        "ceph", "osd", "erasure-code-profile", "set", "ec", "k=2", "m=1", "crush-failure-domain=osd"
    )
    cluster.run_tool("ceph", "osd", "pool", "create", "ec", 4, 4, "erasure", "ec")
    cluster.run_tool("ceph", "osd", "pool", "set", "ec", "allow_ec_overwrites", "true")
    cluster.run_tool("ceph", "fs", "add_data_pool", cluster.filesystem_name, "ec")


def build_damaged_tree(cluster):
    """Uses an erasure-coded pool, a RADOS namespace, truncations, fragments, clones and whiteouts."""
    add_erasure_coded_pool(cluster)
    directories = ["/plain", "/erasure", "/namespaced", "/snapshotted", "/large"]
    with cluster.mount_client() as client:
        for directory in directories:
            client.make_directories(directory)
        client.setxattr("/erasure", "ceph.dir.layout.pool", b"ec", 0)
        client.setxattr("/namespaced", "ceph.dir.layout.pool_namespace", b"project", 0)
        for directory in directories:
            for index in range(300 if directory == "/large" else 20):
                client.write_file(f"{directory}/{index}", b"data" * index, offset=(index % 3) * (3 << 20))
        client.truncate("/plain/3", 5)
        client.sync_fs()
        cluster.flush_journals()
        client.mkdir("/snapshotted/.snap/first", 0o755)
        for index in range(10):
            client.unlink(f"/snapshotted/{index}")
            client.write_file(f"/snapshotted/{index + 10}", b"new")
        lost_directories = [client.get_inode(directory) for directory in directories[:3]]
    cluster.flush_journals()

    def has_whiteouts():
        cluster.flush_journals()
        return cluster.run_mds_command(0, "perf dump")["purge_queue"]["pq_executed"] > 0

    wait_until(has_whiteouts, "the data of the unlinked files is purged")
    cluster.crash_mds_daemons()
    cluster.fail_filesystem()
    damage.delete_journal(cluster, 0)
    damage.delete_dirfrags(cluster, *lost_directories)
