"""The recovery workload: rounds that each recover the same damage, with other faults, agents and commands."""

import contextlib
import hashlib
import json
import stat
import time

import rados

from harness.golden import STATE_POOL
from harness.losses import read_findings
from harness.objects import read_object_versions, read_omap
from harness.process import BUILD_DIRECTORY, NSREBUILD_LAB, wait_until
from harness.tree import LOST_AND_FOUND, is_within
from promises.attached_cluster import COMMAND_TIMEOUT
from promises.commands import CommandFault
from promises.fault_targets import MountWithClient, run_threads
from promises.mount_client import WRITTEN_PREFIX
from promises.snapshot import Snapshot, is_dirfrag, parse_object
from promises.workload import Workload, make_worker_options

REPAIR_COMMAND = ["recover", "--yes", "--keep-offline"]
RESTART_COMMAND = ["plan", "--restart"]
UNDO_COMMAND = ["undo", "--yes"]
CLEANUP_COMMAND = ["cleanup", "--discard-audit-log"]
PUBLISH_COMMAND = ["publish", "--yes", "--keep-offline"]
PLANNING_TRIGGERS = ("fence", "scan", "resolve", "connect", "plan")
PUBLISHING_TRIGGERS = ("write", "publish", "reopen")
# The kinds of rounds in their order, and how many of a round's faults take the next of COMMAND_FAULTS.
ROUND_FAULT_COUNTS = {"repair": 2, "writing": 4, "partial": 3, "replacement": 2}
FRAGMENT_SIZE = 100
CHANGED_TARGET_COUNT = 30
UNCHANGED_TARGET_COUNT = 5
WATCHED_OBJECT_COUNT = 16
# Lets each client call on most targets between two commands.
OBSERVATION_SECONDS = 1.5
# Makes the writes of one directory last long enough for a reader to overlap them.
PUBLISHING_MAX_OPS = 80
# Lets the OSDs apply what a process sent before it was paused.
IN_FLIGHT_SECONDS = 0.3


def read_served_tree(filesystem):
    """Runs in a stock client. Returns {path: [inode, size, the content of a file that a writer created]}."""
    return {
        path: [
            status.st_ino,
            status.st_size if stat.S_ISREG(status.st_mode) else 0,
            filesystem.read_file(path, 0, 256).hex() if f"/{WRITTEN_PREFIX}" in path else None,
        ]
        for path, status in filesystem.walk_tree()
    }


def get_round_kind(round_index):
    return list(ROUND_FAULT_COUNTS)[(round_index - 1) % len(ROUND_FAULT_COUNTS)]


def retry_timeouts(function, *arguments):
    while True:
        with contextlib.suppress(rados.TimedOut):
            return function(*arguments)


def choose_targets(damaged, repaired, generator):
    """Returns the directories on which clients call, at both their old and their repaired paths."""

    def list_entries(snapshot, inode):
        return {(name, dentry.inode) for name, dentry in snapshot.directories.get(inode, {}).items()}

    inodes = sorted(repaired.directory_paths.values())
    changes = {inode: list_entries(damaged, inode) ^ list_entries(repaired, inode) for inode in inodes}
    changed = [inode for inode in inodes if changes[inode]]
    moved = [inode for inode in inodes if damaged.paths.get(inode) != repaired.paths[inode]]
    selected = [
        *[repaired.find_largest_directory()] * (CHANGED_TARGET_COUNT // 3),
        *generator.choices(changed, k=CHANGED_TARGET_COUNT),
        *generator.choices(moved, k=UNCHANGED_TARGET_COUNT),
        *generator.choices(inodes, k=UNCHANGED_TARGET_COUNT),
    ]
    targets = []
    for inode in selected:
        names = sorted({name for name, _ in changes[inode]})
        files = {name for name, dentry in repaired.directories[inode].items() if stat.S_ISREG(dentry.mode)}
        renamed_name = min(files.intersection(names), default=None) if len(names) > 1 else None
        for path in sorted({damaged.paths.get(inode), repaired.paths[inode]} - {None}):
            targets.append({"path": path, "changed_names": names, "renamed_name": renamed_name})
    return targets


class RecoveryWorkload(Workload):
    def __init__(self, options):
        super().__init__(options)
        self._damaged_dump = {}
        self._mounts = []
        filesystem = self._cluster.run_monitor_command("fs ls")[0]
        self._pool_names = [filesystem["metadata_pool"], *filesystem["data_pools"]]

    def _prepare_rounds(self):
        """A later first round starts from the state that the skipped rounds would have left."""
        skipped_kinds = list(map(get_round_kind, range(1, self._options.first_round)))
        self._operator.skip_fault_kinds(sum(ROUND_FAULT_COUNTS[kind] for kind in skipped_kinds))
        self._run_reference_round()
        if not skipped_kinds:
            self._run_inferring_job()
            if not self._options.has_remote_agents:
                self._run_stepwise_job()
        if "writing" in skipped_kinds:
            self._operator.complete_command(["recover", "--yes"])
            self._restore_damage()

    # Observers that use RADOS directly.

    def _dump_pools(self):
        """Returns {key: content} and a digest of the objects' versions."""
        output = self._cluster.run_until_success(BUILD_DIRECTORY / "dump-pools", *self._pool_names)
        rows = sorted(line.split("\t") for line in output.splitlines())
        versions = hashlib.sha256(repr([row[:2] for row in rows]).encode()).hexdigest()
        return {key: content for key, _, content in rows}, versions

    def _record_snapshot(self, label):
        return self._record_dump(label, *self._dump_pools())

    def _record_dump(self, label, dump, versions=None):
        base = self._damaged_dump
        changes = {key: dump.get(key) for key in base.keys() | dump.keys() if dump.get(key) != base.get(key)}
        self._log.add_event("snapshot", label=label, blob=self._log.store_blob(changes), versions=versions)
        return dump

    def _make_write_watcher(self, object_names, event_kind="audit"):
        """Returns a function for run_threads that runs `audit` as soon as one of the objects has changed."""

        def read_versions():
            pool = self._cluster.metadata_pool
            return retry_timeouts(read_object_versions, self._cluster, pool, object_names)

        initial_versions = read_versions()

        def watch_first_write(stop_event):
            is_stopped = False
            while not is_stopped:
                is_stopped = stop_event.wait(0.02)
                if read_versions() != initial_versions:
                    self._operator.record_query("audit", kind=event_kind, moment="after the first write")
                    return

        return watch_first_write

    def _run_observers(self):
        def poll_status(stop_event):
            while not stop_event.wait(1):
                self._operator.read_status()

        return run_threads([poll_status, self._make_write_watcher(self._watched_objects)])

    # The reference round.

    def _write_targets(self, targets):
        path = self._log.directory / "targets.json"
        path.write_text(json.dumps(targets))
        self._log.add_event("targets", blob=self._log.store_blob(targets))
        return path

    def _inject_damage(self, *arguments):
        self._cluster.run_until_success(NSREBUILD_LAB, "damage", *arguments)
        self._cluster.add_damage(parse_dump(self._dump_pools()[0]))

    def _run_reference_round(self):
        count = self._options.objects
        self._cluster.run_lab(
            *("generate", "--seed", self._options.seed, "--objects", count, "--chain-depth", 12),
            *("--largest-directory", count // 5, "--fragment-size", FRAGMENT_SIZE),
        )
        original_dump = self._dump_pools()[0]
        self._inject_damage(
            *("--damage-seed", self._options.seed, "--lost-dirfrags", count // 500, "--corrupt-dirfrags", 4),
            *("--cycles", 3, "--collisions", 6, "--directory-renames", 8),
        )
        self._damaged_dump = self._record_snapshot("damaged")
        self._record_dump("original", original_dump)
        self._damaged = parse_dump(self._damaged_dump)
        targets_path = self._write_targets([{"path": path} for path in self._damaged.directory_paths])
        MountWithClient(self._cluster, self._log, targets_path, "list-once").stop_process()
        self._run_reference_job()

    def _run_reference_job(self):
        self._operator.complete_command(REPAIR_COMMAND)
        self._repaired = parse_dump(self._record_result())
        self._log.add_event("findings", blob=self._log.store_blob(read_findings(self._cluster)))
        self._undo_job()
        changed_keys = [
            key
            for key, stored in sorted(self._repaired.objects.items())
            if is_dirfrag(key) and stored != self._damaged.objects.get(key)
        ]
        keys = self._random.choices(changed_keys, k=WATCHED_OBJECT_COUNT)
        self._watched_objects = [key.rpartition("/")[2] for key in keys]
        pools = {pool["pool_name"]: pool for pool in self._cluster.run_monitor_command("osd dump")["pools"]}
        self._log.add_event(
            "replication",
            metadata=[
                pools[self._cluster.metadata_pool][name] for name in ("size", "min_size", "crush_rule")
            ],
            state=[pools[STATE_POOL][name] for name in ("size", "min_size", "crush_rule")],
        )

    def _run_inferring_job(self):
        self._operator.complete_command([*REPAIR_COMMAND, "--infer-owners"])
        self._record_snapshot("inferred")
        self._undo_job()

    def _run_stepwise_job(self):
        """A job that scans through librados stops in its last planning phase and before its first write.

        At each stop, the check itself commits a violation of P6, and its observer records a `control_audit`.
        An agent then finishes the job.
        """
        operator = self._operator
        command = [*REPAIR_COMMAND, "--scan-path", "agent"]
        self._log.add_event("round", name="stepwise")
        operator.attempt_command(command, CommandFault("plan", 0, "kill"))
        self._write_before_audit_log()
        operator.attempt_command(command, CommandFault("write", 0, "suspend"))
        self._record_snapshot("before a write")
        self._audit_without_stored_log(operator.read_status())
        self._start_agents(1, self._options.max_ops)
        operator.wait_for_takeover()
        self._record_result()
        self._undo_job()
        self._resume_suspended_commands()

    def _write_before_audit_log(self):
        """Creates a planned dirfrag, as a publisher would that does not wait for the audit log."""
        key = min(filter(is_dirfrag, self._repaired.objects.keys() - self._damaged.objects.keys()))
        name = key.rpartition("/")[2]
        pool = self._cluster.open_pool(self._cluster.metadata_pool)
        with run_threads([self._make_write_watcher([name], "control_audit")]):
            pool.write_full(name, b"")
        pool.remove_object(name)

    def _audit_without_stored_log(self, status):
        """Runs `audit` while the job's runs are empty, as if the publisher had them only in its memory."""
        namespace = status["rados_namespace"]
        pool = self._cluster.open_pool(STATE_POOL, namespace)
        names = self._cluster.list_objects(STATE_POOL, namespace)
        contents = {name: pool.read(name, pool.stat(name)[0]) for name in names if name.startswith("run.")}
        for name in contents:
            pool.trunc(name, 0)
        self._operator.record_query("audit", kind="control_audit", moment="before a write", may_fail=True)
        for name, data in contents.items():
            pool.write_full(name, data)

    # The steps of a round.

    def _run_round(self):
        kind = get_round_kind(self._log.round_index)
        print(f"round {self._log.round_index}: {kind}", flush=True)
        self._log.add_event("round", name=kind)
        self._targets = choose_targets(self._damaged, self._repaired, self._random)
        self._mounts = []
        try:
            self._start_workers(self._options.max_ops)
            getattr(self, f"_run_{kind}_round")()
        finally:
            self._stop_mounts()
            self._stop_agents()

    def _start_mounts(self, *modes):
        targets_path = self._write_targets(self._targets)
        self._mounts += [MountWithClient(self._cluster, self._log, targets_path, mode) for mode in modes]
        time.sleep(OBSERVATION_SECONDS)

    def _stop_mounts(self):
        while self._mounts:
            self._mounts.pop().stop_process()

    @contextlib.contextmanager
    def _inject_faults(self):
        with self._inject_process_faults(self._mounts):
            yield
        time.sleep(OBSERVATION_SECONDS)

    def _record_result(self):
        self._operator.read_status()
        self._operator.record_query("audit", moment="after the repair")
        self._operator.record_query("verify", "--format", "json", "--threads", 2)
        return self._record_snapshot("repaired")

    def _undo_job(self, fault=None):
        self._operator.complete_command(UNDO_COMMAND, fault)
        self._record_snapshot("undone")

    def _resume_suspended_commands(self):
        if self._operator.has_suspended_commands():
            self._record_snapshot("before waking")
            self._operator.resume_suspended_commands()
            self._record_snapshot("after waking")

    def _publish_subtree(self, path):
        """Publishes the top-level directory above `path`."""
        command = ["publish", "--yes", "--subtree", "/" + path.split("/")[1]]
        self._operator.complete_command(command, self._choose_fault(["write", "publish", "publish"]))

    def _choose_path(self):
        paths = {target["path"] for target in self._targets} & self._repaired.directory_paths.keys() - {"/"}
        return self._random.choice([path for path in sorted(paths) if not is_within(path, LOST_AND_FOUND)])

    def _replace_writer(self):
        """A second mount takes the lease from one that is paused while its client writes."""
        paused_mount = self._mounts.pop()
        with paused_mount.apply_fault("pause"):
            self._log.add_event("fault", fault="replace", target=paused_mount.name)
            self._start_mounts("write")
        time.sleep(OBSERVATION_SECONDS)
        paused_mount.stop_process()

    def _restart_job(self):
        with self._inject_faults():
            self._operator.attempt_command(RESTART_COMMAND, self._choose_fault(["rollback"], kind="kill"))
        for mount in self._mounts[:1]:
            mount.restart_process()
        self._start_workers(self._options.max_ops)
        with self._inject_faults():
            self._operator.complete_command(RESTART_COMMAND)
        self._record_snapshot("planned")

    def _record_refusal(self, *arguments):
        exit_code = self._operator.run_query(*arguments).returncode
        self._log.add_event("refusal", arguments=arguments, exit_code=exit_code)

    @contextlib.contextmanager
    def _pause_writer_in_transaction(self, status):
        """Pauses the writing mount while the write log of the job of `status` has a transaction."""
        pool = self._cluster.open_pool(STATE_POOL, status["rados_namespace"])

        def has_transaction():
            return any(key.startswith("log/") for key in retry_timeouts(read_omap, pool, "recovery_control"))

        mount = self._mounts.pop()
        while True:
            wait_until(has_transaction, "the mount logs a transaction", timeout=COMMAND_TIMEOUT, interval=0)
            with mount.apply_fault("pause"):
                time.sleep(IN_FLIGHT_SECONDS)
                if has_transaction():
                    self._log.add_event("fault", fault="replace", target=mount.name)
                    yield
                    break
        mount.stop_process()

    def _publish_half_of_a_move(self):
        """Kills `publish` until a surviving dentry is in no dirfrag, or until remote agents have finished."""
        transit_count, exit_code = 0, None
        while transit_count == 0 and exit_code != 0:
            exit_code = self._operator.attempt_command(
                PUBLISH_COMMAND, CommandFault("later write", 1, "kill")
            )
            stored_inodes = parse_dump(self._dump_pools()[0]).dentries_by_inode
            transit_count = len(self._damaged.dentries_by_inode.keys() - stored_inodes.keys())
        self._log.add_event("half_done_moves", count=transit_count)

    def _interrupt_cleanup(self, status):
        """Kills `cleanup` as soon as it has marked the job of `status` as deleted."""
        pool = self._cluster.open_pool(STATE_POOL, status["rados_namespace"])

        def read_version():
            with contextlib.suppress(rados.ObjectNotFound):
                retry_timeouts(pool.stat, "job")
                return pool.get_last_version()

        version = read_version()
        process = self._cluster.start_nsrebuild(*CLEANUP_COMMAND)
        wait_until(
            lambda: process.poll() is not None or read_version() != version,
            "cleanup marks the job",
            timeout=COMMAND_TIMEOUT,
            interval=0,
        )
        process.kill()
        self._log.add_event("fault", fault="kill", target="cleanup", exit_code=process.wait())

    def _record_cleanup(self, status):
        result = self._operator.run_query(*CLEANUP_COMMAND, "--job", status["job"])
        names = retry_timeouts(self._cluster.list_objects, STATE_POOL, status["rados_namespace"])
        self._log.add_event("cleanup", job=status["job"], message=result.stderr, remaining_objects=names[:5])

    # The kinds of rounds.

    def _run_repair_round(self):
        """One command repairs everything, sometimes for two operators. Then the job is undone."""
        self._start_mounts("read", "read")
        with self._run_observers(), self._inject_faults():
            fault = self._choose_fault([*PLANNING_TRIGGERS, *PUBLISHING_TRIGGERS])
            is_shared = self._random.random() < 0.3
            second_commands = [self._operator.start_command(REPAIR_COMMAND)] if is_shared else []
            self._operator.complete_command(REPAIR_COMMAND, fault)
            for process in second_commands:
                self._operator.finish_command(process)
        self._record_result()
        self._mounts[0].restart_process()
        self._start_workers(PUBLISHING_MAX_OPS)
        with self._inject_faults():
            self._undo_job(self._choose_fault(["undo"]))
        self._resume_suspended_commands()

    def _run_partial_round(self):
        """The job is undone in mid-publication, or first replaced with --restart."""
        self._start_mounts("read", "read")
        with self._run_observers(), self._inject_faults():
            self._operator.complete_command(["plan"], self._choose_fault(PLANNING_TRIGGERS))
            self._record_snapshot("planned")
            self._operator.record_query("audit", moment="after the plan")
        self._start_workers(PUBLISHING_MAX_OPS)
        with self._run_observers(), self._inject_faults():
            self._publish_subtree(self._repaired.paths[self._repaired.find_largest_directory()])
            self._record_refusal("cleanup")
            fault = self._choose_fault(["publish"], kind="interrupt")
            self._operator.attempt_command(PUBLISH_COMMAND, fault)
        # This mount is probably in mid-listing.
        paused_mount = self._mounts.pop()
        with paused_mount.apply_fault("pause"):
            if self._log.round_index // len(ROUND_FAULT_COUNTS) % 2 == 0:
                self._restart_job()
            with self._inject_faults():
                self._undo_job(self._choose_fault(["undo"]))
        paused_mount.stop_process()
        self._operator.record_query("audit", moment="after undo")
        self._resume_suspended_commands()

    def _run_writing_round(self):
        """A client writes while the job is published in steps. Then a stock MDS serves the tree."""
        self._start_mounts("read", "write")
        with self._inject_faults():
            self._operator.complete_command(["plan"], self._choose_fault(PLANNING_TRIGGERS))
        self._start_workers(PUBLISHING_MAX_OPS)
        with self._inject_faults():
            for _ in range(2):
                self._publish_subtree(self._choose_path())
        self._replace_writer()
        self._record_refused_undo()
        self._cluster.skip_mds_logs()
        with self._inject_faults():
            self._operator.complete_command(["recover", "--yes"], self._choose_fault(PUBLISHING_TRIGGERS))
        self._stop_mounts()
        self._operator.record_query("audit", moment="after the repair")
        self._record_refusal(*REPAIR_COMMAND)
        self._record_served_tree()
        self._restore_damage()

    def _run_replacement_round(self):
        """A half-published job is replaced after a mount's writes, and its successor after an MDS start."""
        operator = self._operator
        self._start_mounts("read", "write")
        with self._inject_faults():
            operator.complete_command(["plan"])
            self._publish_subtree(self._choose_path())
        self._record_refused_undo()
        self._mounts.pop(0).stop_process()
        statuses = [operator.read_status()]
        self._log.add_event("replacement", job=statuses[0]["job"])
        with self._pause_writer_in_transaction(statuses[0]):
            # Without agents, the command itself replays the write log, and nothing continues a killed one.
            self._stop_agents()
            operator.attempt_command(RESTART_COMMAND, CommandFault("later write", 0, "suspend"))
            operator.attempt_command(RESTART_COMMAND, self._choose_fault(["invalidate"], kind="kill"))
            self._record_refusal(*CLEANUP_COMMAND, "--job", statuses[0]["job"])
            operator.complete_command(["plan"])
            statuses.append(operator.read_status())
            operator.worker_options = make_worker_options(PUBLISHING_MAX_OPS)
            self._publish_half_of_a_move()
            self._cluster.start_and_fail_mds()
            self._record_refusal(*CLEANUP_COMMAND, "--job", statuses[0]["job"])
            self._start_workers(self._options.max_ops)
            with self._inject_faults():
                fault = self._choose_fault(["invalidate", *PLANNING_TRIGGERS, "publish", "reopen"])
                operator.complete_command(REPAIR_COMMAND, fault)
            self._record_snapshot("before waking")
            operator.resume_suspended_commands()
        self._record_dump("replaced", self._record_snapshot("after waking"))
        self._cluster.skip_mds_logs()
        operator.complete_command(["recover", "--yes"])
        statuses.append(operator.read_status())
        self._interrupt_cleanup(statuses[-1])
        for status in reversed(statuses):
            self._record_cleanup(status)
        self._record_served_tree()
        self._restore_damage()

    def _restore_damage(self):
        self._cluster.run_until_success("ceph", "fs", "fail", self._cluster.filesystem_name)
        self._resume_suspended_commands()
        self._inject_damage("--restore")
        self._record_snapshot("restored")

    def _record_refused_undo(self):
        client_log = self._log.directory / f"{self._mounts[1].name}.jsonl"
        wait_until(
            lambda: client_log.exists() and '"is_accepted"' in client_log.read_text(),
            "the mount accepts a write",
            timeout=COMMAND_TIMEOUT,
        )
        self._record_refusal(*UNDO_COMMAND)

    def _record_served_tree(self):
        cluster = self._cluster
        # A fault of an MDS's host may have followed the reopening.
        wait_until(lambda: len(cluster.get_active_daemons()) == cluster.rank_count, "all ranks are active")
        with cluster.mount_client() as client:
            client.timeout = COMMAND_TIMEOUT
            self._log.add_event(
                "served_tree", blob=self._log.store_blob(client.call_function(read_served_tree))
            )
        self._record_usability()


def parse_dump(dump):
    return Snapshot({key: parse_object(content) for key, content in dump.items()})
