"""What the tests of the scan paths share."""

from harness.process import BUILD_DIRECTORY, get_ceph_major_version

CLASS_CONF = {
    "osd_class_dir": BUILD_DIRECTORY / "rados-classes",
    "osd_class_load_list": "*",
    "osd_class_default_list": "*",
}
# On any other release the class must disable itself, and the tests check the fallback's result.
IS_CLASS_SUPPORTED = get_ceph_major_version() == 16
SCAN_PATHS = ("device", "osd", "agent")
# A process then reads only the OSDs of its --osd-directory, and not all those beside `osd_data`.
DEVICE_ENVIRONMENT = {"NSREBUILD_DISABLE_DEVICE_ACCESS": "0", "CEPH_ARGS": "--osd_data=/nonexistent/osd"}


class PlanResult:
    """Runs `plan --restart`. `content` is everything that must not depend on the scan path."""

    def __init__(self, cluster, *arguments):
        job = cluster.query_nsrebuild("plan", "--restart", *arguments)
        scan = job["scan"]
        self.osd_fraction = scan.pop("osd_decoded_object_count") / scan["listed_object_count"]
        self.device_fraction = scan.pop("device_decoded_object_count") / scan["listed_object_count"]
        self.fallback_counts = job["device_fallback_counts"]
        self.content = scan, job["plan"], cluster.read_audit_log()
        assert IS_CLASS_SUPPORTED or self.osd_fraction == 0

    def assert_path_was_used(self, scan_path, min_fraction):
        assert self.device_fraction > min_fraction if scan_path == "device" else self.device_fraction == 0
        uses_class = scan_path == "osd" and IS_CLASS_SUPPORTED
        assert self.osd_fraction > min_fraction if uses_class else self.osd_fraction == 0
        assert not self.fallback_counts


def restrict_devices(cluster, *osds):
    """Returns the options of a command that reads only the devices of `osds`."""
    cluster.environment.update(DEVICE_ENVIRONMENT)
    return [f"--osd-directory={cluster.directory}/osd.{osd}" for osd in osds]


def run_plan(cluster, scan_path):
    """Returns the fraction of the objects that OSDs decoded, and everything that must not depend on it."""
    result = PlanResult(cluster, "--scan-path", scan_path)
    return result.osd_fraction, result.content
