"""A lab cluster that something else started, on any hosts. It is reached only through its ceph.conf."""

import json
import os
import stat

import rados

from harness.cluster import MDS_BENIGN_PATTERN, Cluster
from harness.interlock import INTERLOCK_KEY
from harness.process import wait_until
from promises.snapshot import DATA_PREFIX, get_object_inode

# Longer than any injected fault.
COMMAND_TIMEOUT = 600
# A process that starts while it is cut off from the monitors is refused with this text.
NO_MONITOR_MESSAGE = "no Ceph monitor answered"
DAMAGE_MTIME = 1_700_000_000
ORPHAN_COUNT = 5
REMOVED_DENTRY_INTERVAL = 20


def read_last_message(process):
    """Returns the end of the log of a process that has exited with an error."""
    return process.log_path.read_text(errors="replace")[-300:] if process.returncode > 0 else ""


class AttachedCluster(Cluster):
    """`directory` receives the logs of the processes that start_nsrebuild starts."""

    def __init__(self, conf_path, directory):
        self.directory = directory
        self.conf_path = conf_path
        self.environment = {**os.environ, "CEPH_CONF": str(conf_path), "CEPH_ARGS": ""}
        self._clients = []
        self._processes = []
        self._pools = {}
        self._connection = None
        self._old_log_entries = []
        for name in ("log", "run"):
            (directory / name).mkdir(parents=True)
        self.rank_count = self.get_mds_map()["max_mds"]

    def stop_daemons(self):
        """The daemons belong to whoever started the cluster."""
        self._kill_clients()
        self.disconnect_rados()

    def run_mds_command(self, rank, prefix, **arguments):
        values = [",".join(value) if isinstance(value, list) else value for value in arguments.values()]
        target = f"mds.{self.filesystem_name}:{rank}"
        output = self.run_tool("ceph", "tell", target, "--format=json", *prefix.split(), *values).stdout
        return json.loads(output, strict=False) if output.strip() else None

    def skip_mds_logs(self):
        self._old_log_entries = self._read_cluster_log()

    def list_mds_problems(self):
        return [
            f"{entry['name']}: {entry['message']}"
            for entry in self._read_cluster_log()
            if entry not in self._old_log_entries
            and entry["name"].startswith("mds.")
            and not MDS_BENIGN_PATTERN.search(entry["message"])
        ]

    def _read_cluster_log(self):
        return self.run_monitor_command("log last", num=10_000, level="warn") or []

    def run_until_success(self, *arguments):
        """Repeats an idempotent program other than nsrebuild until it succeeds. Returns its stdout."""

        def run_once():
            result = self.run_tool(*arguments, expected_code=None, timeout=COMMAND_TIMEOUT)
            print(result.stderr if result.returncode else "", end="")
            return result.returncode == 0 and result

        return wait_until(run_once, f"{arguments} succeeds", timeout=COMMAND_TIMEOUT, interval=1).stdout

    def start_and_fail_mds(self):
        """Lets MDS daemons take the ranks, until one is damaged or all are active.

        Only rank 0 keeps its interlock. It protects the mount's writes, and the others make the job stale.
        """
        for rank in range(1, self.rank_count):
            arguments = ("rmomapkey", f"mds{rank}_sessionmap", INTERLOCK_KEY)
            self.run_until_success("rados", "--pool", self.metadata_pool, *arguments)

        def is_settled():
            return self.get_mds_map()["damaged"] or len(self.get_active_daemons()) == self.rank_count

        self.run_until_success("ceph", "fs", "set", self.filesystem_name, "joinable", "true")
        wait_until(is_settled, "a rank is damaged or all are active", timeout=COMMAND_TIMEOUT)
        self.run_until_success("ceph", "fs", "fail", self.filesystem_name)

    def add_damage(self, snapshot):
        """Adds what `nsrebuild-lab damage` lacks. The result depends only on `snapshot`.

        Every fragment of the largest directory loses dentries, so that a listing of a partly written
        directory matches neither view. A few files lose both their dentry and their backtrace.
        """
        largest_directory = snapshot.directories[snapshot.find_largest_directory()]
        removed_dentries = list(largest_directory.values())[::REMOVED_DENTRY_INTERVAL]
        object_names = {
            get_object_inode(key): key.rpartition("/")[2]
            for key, stored in snapshot.objects.items()
            if key.startswith(DATA_PREFIX) and stored.data and "parent" in stored.xattrs
        }
        orphans = [
            dentry
            for dentry in removed_dentries
            if stat.S_ISREG(dentry.mode) and dentry.inode in object_names
        ]
        for dentry in orphans[:ORPHAN_COUNT]:
            with rados.WriteOpCtx() as operation:
                operation.rm_xattr("parent")
                self.open_pool(self.data_pool).operate_write_op(
                    operation, object_names[dentry.inode], DAMAGE_MTIME
                )
        pool = self.open_pool(self.metadata_pool)
        for dentry in removed_dentries:
            with rados.WriteOpCtx() as operation:
                pool.remove_omap_keys(operation, (f"{dentry.location[1]}_head",))
                pool.operate_write_op(operation, dentry.object_key.rpartition("/")[2], DAMAGE_MTIME)
