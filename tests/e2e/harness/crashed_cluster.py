"""The checks of the feature workload, each of which starts from the checkpoint of one crash.

The reference is what the MDS's own journal replay makes of that checkpoint.
"""

import copy
import re
import time
import traceback

from harness import damage, random_damage, stock_defects
from harness.checks import assert_usable
from harness.evidence import Evidence, list_placement_problems
from harness.false_doubts import FalseDoubtChecker
from harness.false_losses import FalseLossChecker
from harness.guarantees import list_broken_guarantees
from harness.later_use import judge_later_use, read_baseline, run_later_use
from harness.losses import LossChecker, read_findings, read_removed_snap_ids
from harness.mds_map import attach_data_pool, recreate_mds_map
from harness.readers import list_reader_problems, read_unexpected_access
from harness.records import read_records
from harness.scenario import (
    replay_and_reset_journals,
    replay_journals,
    replay_without_dentry_check,
    wait_until_ranks_match_max_mds,
)
from harness.tree import LOST_AND_FOUND, assert_no_problems, is_within
from harness.use_after_damage import change_head_and_compare_snapshots, restore_from_listing
from harness.views import HEAD, HEAD_SNAP_ID, list_view_differences, read_views

# In the order in which they must run: without_damage corrects the reference that with_damage uses.
CHECK_NAMES = ("without_damage", "snapshot_records", "later_use", "with_damage")
MAX_DESCRIBED_INODES = 4
REFUSED = 3


def format_finding(finding):
    return " ".join(finding.get(key, "") for key in ("severity", "code", "inode", "path", "detail"))


def list_unconditional_problems(checker, findings):
    """The checks that apply with and without damage."""
    false_doubts = FalseDoubtChecker(checker).list_false_findings(findings)
    return list_broken_guarantees(checker, findings) + [
        f"false doubt: {format_finding(finding)}" for finding in false_doubts
    ]


def list_unreported_departures(checker, findings):
    """A live inode that has no object, and has left its last known name, needs a finding of its own."""
    reported_inodes = {int(finding["inode"], 16) for finding in findings if finding["severity"] != "repaired"}
    actual_inodes = {entry.inode for entry in checker.actual_views[HEAD].tree.values()}
    return [
        f"{path!r} ({entry.inode:x}) has vanished without a finding"
        for path, entry in checker.expected_views[HEAD].tree.items()
        if entry.inode in checker.surviving.superseded_inodes - actual_inodes - reported_inodes
        and not (entry.digest and checker.surviving.get_copy(entry.inode, HEAD_SNAP_ID).size)
    ]


def list_problems_after_damage(checker, findings, has_snapshots):
    false_losses = FalseLossChecker(checker).list_false_findings(findings)
    views, expected_views = checker.actual_views, checker.expected_views
    return [
        *list_placement_problems(checker.surviving, views, expected_views, has_snapshots),
        *list_unreported_departures(checker, findings),
        *(f"wrong {difference}" for difference in checker.list_wrong_contents()),
        *(f"unexplained {difference}" for difference in checker.classify_differences(findings)[None]),
        *(f"false finding: {format_finding(finding)}" for finding in false_losses),
        *list_unconditional_problems(checker, findings),
    ]


class CrashedCluster:
    def __init__(self, scenario):
        self.scenario = scenario
        self.cluster = scenario.cluster
        self.findings = []
        self.evidence = {}  # By title.
        self.statistics = {}  # For a batch's summary.
        self.statistics["features"] = scenario.features
        scenario.log_event("replay")
        self.replay_time = time.time_ns()
        replay_without_dentry_check(self.cluster)
        self.stock_baseline = read_baseline(self.cluster)
        self.uncorrected_views = self.stock_baseline.views
        self.replayed_views = copy.deepcopy(self.uncorrected_views)
        self.has_readers = "readers" in scenario.features
        if self.has_readers:
            self.replayed_access = read_unexpected_access(self.cluster, self.uncorrected_views)
        self.restarted_views, self.purged_inodes = {}, set()
        if len(self.replayed_views) > 1:
            self.cluster.flush_journals()
            replay_journals(self.cluster)
            self.stock_baseline = read_baseline(self.cluster)
            self.restarted_views = copy.deepcopy(self.stock_baseline.views)
            self.purged_inodes = {
                entry["ino"] for _, entry in stock_defects.list_damage_entries(self.cluster)
            }
        self.cluster.fail_flushed_filesystem()
        self.replayed_records = read_records(self.cluster)
        self.recovered_baseline = None
        self.cluster.restore_checkpoint()
        self.is_at_checkpoint = True
        self.original = self.read_evidence("at the crash", self.cluster.get_mds_map()["in"])
        self.misprobed_inodes = stock_defects.correct_probed_sizes(self.replayed_views, self.original)

    def restore_checkpoint(self):
        if not self.is_at_checkpoint:
            self.cluster.restore_checkpoint()
        self.is_at_checkpoint = False
        self.cluster.fail_filesystem()

    def run_checks(self, names=CHECK_NAMES):
        """Returns the description of each failure by the name of its check."""
        return {name: failure for name in names if (failure := self.run_check(name))}

    def run_check(self, name):
        """Returns a description of the failure, or None."""
        self.scenario.log_event(f"check_{name}")
        try:
            return getattr(self, f"check_{name}")()
        except Exception as error:  # An error of the oracle must not prevent the other checks.
            message = str(error).partition("\nassert ")[0]
            functions = " > ".join(frame.name for frame in traceback.extract_tb(error.__traceback__)[1:])
            inodes = list(dict.fromkeys(re.findall(r"(?:\b|0x)([1-9]000[0-9a-f]{7})\b", message)))
            descriptions = map(self.describe_inode, inodes[:MAX_DESCRIBED_INODES])
            return "\n".join([f"{functions}: {type(error).__name__}: {message}", *descriptions])

    def describe_inode(self, hex_inode):
        history = self.scenario.options.history_path.read_text().split("\n")
        lines = [f"inode {hex_inode}:", *(line for line in history if hex_inode in line)]
        lines += [
            format_finding(finding) for finding in self.findings if finding["inode"] == f"0x{hex_inode}"
        ]
        for title, evidence in self.evidence.items():
            lines += [f"{title}:", *(f"  {line}" for line in evidence.describe_inode(int(hex_inode, 16)))]
        return "\n    ".join(lines)

    def read_evidence(self, title, journal_ranks):
        snap_ids = [view.snap_id for view in self.replayed_views.values()]
        self.evidence[title] = Evidence(self.cluster, journal_ranks, snap_ids)
        return self.evidence[title]

    def recover_filesystem(self):
        self.scenario.log_event("recover")
        self.cluster.recover_filesystem()
        wait_until_ranks_match_max_mds(self.cluster)
        self.findings = read_findings(self.cluster)
        self.scenario.log_event("all ranks are active")

    def assert_usable(self, recover_again=True):
        stock_defects.remove_damage_entries(self.cluster, self.purged_inodes)
        # A second recovery would relink an inode that the MDS has purged although a snapshot needs it.
        assert_usable(self.cluster, recover_again=recover_again and not self.purged_inodes)

    def list_reader_problems(self, views):
        if not self.has_readers:
            return []
        return list_reader_problems(
            self.cluster, views, self.uncorrected_views, self.replayed_access, self.findings
        )

    def lose_mds_map(self):
        """Adds the data pools that the new map lacks only when `plan` names them."""
        self.scenario.log_event("the MDS map is recreated")
        recreate_mds_map(self.cluster)
        result = self.cluster.run_nsrebuild("plan", expected_code=None)
        assert result.returncode in (0, REFUSED), result.stderr
        for pool_name in set(re.findall(r"add_data_pool \w+ (\w+)", result.stderr)):
            attach_data_pool(self.cluster, pool_name)

    def is_lost_in_replay(self, finding):
        """Returns whether `finding` is about an inode in lost+found that no view of the reference has.

        The MDS discards the head's attributes when it queues a file for purging, even if a snapshot has it.
        After the purge, it can still write the backtrace of the snapshot's inode, which leaks an object.
        """
        inode, views = int(finding["inode"], 16), self.uncorrected_views.values()
        if finding["code"] == "attributes-lost":
            if self.original.get_copy(inode, HEAD_SNAP_ID):
                return False
            if inode in self.original.queued_inodes or self.original.backtrace_layouts[inode]:
                views = [self.uncorrected_views[HEAD]]
        return is_within(finding.get("path", ""), LOST_AND_FOUND) and not any(
            entry.inode == inode for view in views for entry in view.tree.values()
        )

    def check_without_damage(self):
        self.restore_checkpoint()
        open_files = stock_defects.read_open_file_objects(self.cluster, self.replayed_views, self.original)
        self.recover_filesystem()
        self.recovered_baseline = read_baseline(self.cluster)
        views = self.recovered_baseline.views
        if self.restarted_views:
            stock_defects.correct_snapshot_names(self.restarted_views, views)
        stock_defects.adopt_restarted_entries(self.replayed_views, self.restarted_views, views)
        corrected_paths = stock_defects.correct_snapshots(self.replayed_views, views, self.original)
        stock_defects.correct_reintegration_times(self.replayed_views, views, self.original, self.replay_time)
        stock_defects.correct_directory_times(self.replayed_views, views, self.original)
        stock_defects.correct_rolled_back_ctimes(self.replayed_views, self.original)
        stock_defects.correct_omitted_hard_links(self.replayed_views, views, self.original)
        stock_defects.correct_snapshot_names(self.replayed_views, views)
        print("replay gets wrong:", *map(hex, self.misprobed_inodes), *corrected_paths)
        losses = [
            format_finding(finding)
            for finding in self.findings
            if finding["severity"] == "lost" and not self.is_lost_in_replay(finding)
        ]
        self.statistics["review_codes_without_damage"] = sorted(
            {finding["code"] for finding in self.findings if finding["severity"] == "review"}
        )
        self.statistics["verdict_without_damage"] = self.cluster.query_nsrebuild("status")["plan"]["verdict"]
        self.statistics["findings_beyond_replay"] = [
            format_finding(finding) for finding in self.findings if not finding.get("is_replay")
        ]
        reported_inodes = {
            int(finding["inode"], 16) for finding in self.findings if finding["code"] == "mtime-uncertain"
        }
        expected_views = stock_defects.exclude_probed_mtimes(
            self.replayed_views, views, self.original, open_files, reported_inodes
        )
        differences = list_view_differences(views, expected_views)
        checker = LossChecker(views, expected_views, self.original, self.original, set(), self.replay_time)
        problems = differences + losses + list_unconditional_problems(checker, self.findings)
        problems += self.list_reader_problems(views)
        assert_no_problems(problems, "differences from replay and false findings")
        self.assert_usable()

    def check_snapshot_records(self):
        """No stored snapshot entry depends on the head in a way in which it does not after replay."""
        self.restore_checkpoint()
        self.cluster.recover_filesystem("--keep-offline")
        records = read_records(self.cluster)
        violations = records.list_additional_violations(self.replayed_records)
        problems = [f"{rule}: {path} ({inode:x})" for rule, path, inode in violations]
        assert_no_problems(problems, "unprotected snapshot entries that replay protects")

    def use_copy(self, start_filesystem, baseline):
        self.restore_checkpoint()
        return run_later_use(
            self.scenario, start_filesystem, self.replay_time, self.recovered_baseline, baseline
        )

    def start_control(self):
        self.scenario.log_event("stock control")
        self.cluster.skip_mds_logs()
        replay_and_reset_journals(self.cluster)

    def check_later_use(self):
        """The model starts from the views that check_without_damage has compared with the reference."""
        assert self.recovered_baseline, "check_without_damage did not read the recovered copy"
        verdict = judge_later_use(
            lambda: self.use_copy(self.recover_filesystem, self.recovered_baseline),
            lambda: self.use_copy(self.start_control, self.stock_baseline),
        )
        self.statistics["later_use"] = {
            "recovered": [result.has_own_problem for result in verdict.recovered_results],
            "stock": [result.has_own_problem for result in verdict.stock_results],
            "is_compared": any(result.is_complete for result in verdict.recovered_results),
            "excused_problems": verdict.list_problems(is_own=False),
        }
        print("on a stock copy too, or too rare:", *verdict.list_problems(is_own=False), sep="\n  ")
        assert_no_problems(verdict.list_problems(is_own=True), "problems of later use that no stock copy has")

    def apply_damage(self, generator):
        """Returns the ranks whose journal has entries left."""
        ranks = self.cluster.get_mds_map()["in"]
        if "fixed damage" in self.scenario.features:
            damage.delete_journal(self.cluster, 1)
            damage.delete_dirfrags(self.cluster, self.replayed_views[HEAD].tree["/r2"].inode)
            return [rank for rank in ranks if rank != 1]
        has_complete_journals = "uneven trimming" in self.scenario.features and generator.random() < 0.6
        journal_ranks = [
            rank
            for rank in ranks
            if has_complete_journals or random_damage.damage_journal(self.cluster, generator, rank)
        ]
        random_damage.damage_dirfrags(self.cluster, generator)
        random_damage.delete_data_objects(self.cluster, generator)
        return journal_ranks

    def check_with_damage(self):
        self.restore_checkpoint()
        # With a copy of the generator, each call makes the same damage.
        cluster, generator = self.cluster, copy.copy(self.scenario.generator)
        object_mtimes = stock_defects.read_sparse_file_mtimes(cluster, self.replayed_views, self.original)
        journal_ranks = self.apply_damage(generator)
        evidence = self.read_evidence("after the damage", journal_ranks)
        evidence.exclude_superseded_inodes(cluster, self.original)
        evidence.exclude_superseded_links(cluster, self.original)
        evidence.find_superseded_journal_links(cluster, self.original)
        removed_snap_ids = read_removed_snap_ids(cluster)
        if generator.random() < 0.3:
            self.lose_mds_map()
        self.recover_filesystem()
        views = read_views(cluster)
        stock_defects.correct_backtrace_mtimes(self.replayed_views, views, self.original, object_mtimes)
        checker = LossChecker(
            views, self.replayed_views, *self.evidence.values(), removed_snap_ids, self.replay_time
        )
        classes = checker.classify_differences(self.findings)
        print("differences:", {name: len(differences) for name, differences in classes.items()})
        problems = list_problems_after_damage(checker, self.findings, self.scenario.options.has_snapshots)
        assert_no_problems(problems + self.list_reader_problems(views), "problems after damage")
        if "use after damage" in self.scenario.features:
            return self.check_use_after_damage(views)
        self.assert_usable()

    def check_use_after_damage(self, views):
        """A change of a snapshot counts unless the same use of a stock copy makes it too."""
        cluster = self.cluster
        problems = restore_from_listing(cluster, views[HEAD].tree, self.replayed_views[HEAD].tree)
        assert_no_problems(problems, "wrongly restored attributes")
        changes = change_head_and_compare_snapshots(cluster, views)
        # The MDS can now store the backtrace of a snapshot's inode, which a second recovery would correct.
        self.assert_usable(recover_again=False)
        if changes:
            self.restore_checkpoint()
            self.start_control()
            stock_changes = change_head_and_compare_snapshots(cluster, read_views(cluster))
            print("changes of snapshots on a stock copy:", *stock_changes.values(), sep="\n  ")
            problems = [changes[key] for key in changes.keys() - stock_changes.keys()]
            assert_no_problems(sorted(problems), "changes of snapshots that a stock copy lacks")
