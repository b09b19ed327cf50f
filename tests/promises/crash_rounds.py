"""The crash workload: rounds on a filesystem that a stock MDS has written, and that the caller has damaged.

It leaves the filesystem repaired and offline, so that the caller can compare it with its clients' history.
"""

from promises import job_checks, stored_checks
from promises.rounds import (
    PLANNING_TRIGGERS,
    PUBLISH_COMMAND,
    PUBLISHING_MAX_OPS,
    PUBLISHING_TRIGGERS,
    REPAIR_COMMAND,
    RecoveryWorkload,
    parse_dump,
)

# The other checks model only the generated namespace, which has no hard links, snapshots or strays.
CRASH_CHECKS = [
    stored_checks.check_same_result,
    stored_checks.check_plan_reads_only,
    stored_checks.check_undo,
    stored_checks.check_late_processes,
    job_checks.check_checkpoints,
    job_checks.check_takeover,
    job_checks.check_audit_order,
    job_checks.check_device_scan,
    job_checks.check_exit_codes,
    job_checks.check_pauses,
    job_checks.check_completion,
]


class CrashWorkload(RecoveryWorkload):
    def _prepare_rounds(self):
        self._operator.skip_fault_kinds(self._options.seed)
        self._damaged_dump = self._record_snapshot("damaged")
        self._damaged = parse_dump(self._damaged_dump)
        self._run_reference_job()

    def _run_round(self):
        """A job is interrupted in its publication, replaced, and completed. All but the last are undone."""
        self._log.add_event("round", name="crash")
        operator = self._operator
        self._start_workers(PUBLISHING_MAX_OPS)
        with self._run_observers(), self._inject_process_faults():
            operator.complete_command(["plan"], self._choose_fault(PLANNING_TRIGGERS))
            self._record_snapshot("planned")
            operator.attempt_command(PUBLISH_COMMAND, self._choose_fault(["publish"], kind="interrupt"))
        self._restart_job()
        with self._run_observers(), self._inject_process_faults():
            operator.complete_command(REPAIR_COMMAND, self._choose_fault(PUBLISHING_TRIGGERS))
        self._record_result()
        if self._log.round_index < self._options.rounds:
            with self._inject_process_faults():
                self._undo_job(self._choose_fault(["undo"]))
        self._resume_suspended_commands()
        self._stop_agents()
