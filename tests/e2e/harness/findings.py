"""Looks up audit records."""


def list_path_findings(cluster, path):
    """Returns the audit records at `path`, by code."""
    return {record["code"]: record for record in cluster.read_audit_log() if record.get("path") == path}


def assert_mtime_is_current_or_uncertain(cluster, path, write_time):
    """The file was overwritten after `write_time`. Its client may have sent the mtime before the crash."""
    with cluster.mount_client() as reader:
        if reader.lstat(path).st_mtime.timestamp() >= write_time:
            return
    detail = list_path_findings(cluster, path)["mtime-uncertain"]["detail"]
    assert int(detail.removeprefix("its last write was no later than ")) >= write_time
