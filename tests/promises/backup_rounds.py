"""The backup workload: a user changes files during `backup`, and after an incident during the restoration."""

import contextlib
import functools
import itertools
import json

from harness import damage
from promises import site_users
from promises.commands import BACKUP_STAGES, RESTORE_LOG_LINES, CommandFault
from promises.fault_targets import list_daemons, run_threads
from promises.rounds import PLANNING_TRIGGERS
from promises.site_users import INTACT_HOMES, LOST_HOMES, PROBE_PATH, RECLAIMED_PATH, SiteUser, list_files
from promises.workload import Workload

KEPT_BACKUP_COUNT = 2
BACKUP_COMMAND = ["backup", "--keep", str(KEPT_BACKUP_COUNT)]
RESTORE_COMMAND = ["restore-attributes", "--yes", "--backup", "latest"]
ATTRIBUTE_FIELDS = ("uid", "mode", "xattr")


class BackupWorkload(Workload):
    def _prepare_rounds(self):
        """Generates an intact filesystem. The first round's `rm -r` removes it."""
        self._cluster.run_lab("generate", "--seed", self._options.seed, "--objects", 500, "--chain-depth", 4)
        self._cluster.start_replay()
        self._cluster.wait_until_active()
        self._record_backup_list()

    def _run_round(self):
        print(f"round {self._log.round_index}: backup", flush=True)
        self._log.add_event("round", name="backup")
        self._user = SiteUser(self._cluster, self._log, self._random.random())
        try:
            self._start_workers(self._options.max_ops)
            self._create_site()
            self._run_backups()
            self._run_incident()
            self._run_restoration()
        finally:
            self._stop_agents()
        self._record_usability()

    def _create_site(self):
        with self._user.mount_client() as client:
            client.call_function(site_users.create_homes)
            for rank, path in enumerate(site_users.RANK_PATHS[: self._cluster.rank_count]):
                self._cluster.pin_directory(client, path, rank)
        self._user.record_tree("initial")

    @contextlib.contextmanager
    def _run_user_and_faults(self, changes):
        user_thread = functools.partial(self._user.run_random_changes, changes)
        lab_directory = self._options.lab_directory if self._options.fails_mds else None
        mds_daemons = list_daemons(self._cluster, self._log, lab_directory, "mds")
        with run_threads([user_thread]), self._inject_process_faults(mds_daemons):
            yield
        self._cluster.wait_until_active()

    def _flush_journals(self, _stop_event):
        """`ceph tell` never returns if its MDS is killed."""
        if not self._options.fails_mds:
            self._cluster.flush_journals()

    def _record_backup_list(self):
        rows = json.loads(self._operator.run_query("backup", "--list", "--format", "json").stdout)["backups"]
        complete_ids = sorted(row["id"] for row in rows if row["state"] == "complete")
        self._log.add_event("backup_list", complete_ids=complete_ids)

    def _run_backups(self):
        """Two backups complete, and a third is suspended until the recovery has ended.

        The second one runs while the MDS daemons move updates from their journals to the dirfrags.
        """
        changes = list(itertools.product(list_files([*LOST_HOMES, *INTACT_HOMES]), ATTRIBUTE_FIELDS))
        with self._user.mount_client():
            for threads in ([], [self._flush_journals]):
                self._user.record_change(PROBE_PATH, "uid")
                fault = CommandFault(self._random.choice(BACKUP_STAGES), 0)
                with self._run_user_and_faults(changes), run_threads(threads):
                    self._operator.complete_command(BACKUP_COMMAND, fault)
                self._record_backup_list()
            self._user.record_change(PROBE_PATH, "uid")
            # Without agents, the command is certain to reach its trigger.
            self._stop_agents()
            fault = CommandFault(self._random.choice(BACKUP_STAGES), 0, "suspend")
            self._operator.attempt_command(BACKUP_COMMAND, fault)

    def _run_incident(self):
        cluster = self._cluster
        self._user.record_tree("damaged")
        with cluster.mount_client() as client:
            inodes = list(map(client.get_inode, LOST_HOMES))
        cluster.flush_journals()
        cluster.run_until_success("ceph", "fs", "fail", cluster.filesystem_name)
        damage.delete_dirfrags(cluster, *inodes)
        for rank in range(cluster.rank_count):
            damage.overwrite_journal(cluster, rank)
        self._log.add_event("incident")
        cluster.skip_mds_logs()
        self._start_workers(self._options.max_ops)
        with self._inject_process_faults():
            self._operator.complete_command(["recover", "--yes"], self._choose_fault(PLANNING_TRIGGERS))
        cluster.wait_until_active()
        self._operator.resume_suspended_commands()
        self._record_backup_list()
        self._user.record_tree("repaired")

    def _run_restoration(self):
        """The user renames lost files and changes intact ones. One lost file gets an owner by hand."""
        changes = [
            *itertools.product(list_files(INTACT_HOMES), ATTRIBUTE_FIELDS),
            *itertools.product(list_files(LOST_HOMES), ["path"]),
        ]
        with self._user.mount_client():
            self._user.record_change(RECLAIMED_PATH, "uid")
            with self._run_user_and_faults(changes):
                kind = self._random.choice(["kill", "suspend"])
                self._operator.attempt_command(RESTORE_COMMAND, CommandFault("sent the change", 0, kind))
                self._operator.complete_command(RESTORE_COMMAND, self._choose_fault(RESTORE_LOG_LINES))
            # A suspended command, or a repeated one, must not reverse these changes.
            for path in list_files(LOST_HOMES)[:: site_users.FILE_COUNT_PER_HOME // 4]:
                self._user.record_change(path, "uid")
        self._operator.resume_suspended_commands()
        self._operator.complete_command(RESTORE_COMMAND)
        self._operator.record_query("restore-attributes", "--show-log", kind="change_log")
        self._user.record_tree("restored")
