#include "lab/synthetic/finding_check.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "lab/checker/expected_tree.h"

namespace nsrebuild::lab {
namespace {

using audit::Finding;
using FindingSet = absl::flat_hash_set<std::pair<Finding, cephfs::InodeNumber>>;

void add_mismatch(FindingCheck& check, std::string description) {
  constexpr uint64_t kMaxExampleCount = 10;
  if (++check.mismatch_count <= kMaxExampleCount) check.mismatches.push_back(std::move(description));
}

void add_if_lost(const ExpectedTree& expected, const Node& node, FindingSet& findings) {
  const std::optional<Placement> placement = expected.get_placement(node);
  if (!placement || placement->lost_reason == LostReason::kNone) return;
  findings.emplace(placement->lost_reason == LostReason::kCycle ? Finding::kCycle : Finding::kNameCollision,
                   get_inode_number(node));
}

void add_rename_findings(const History& history, const ExpectedTree& expected, const Rename& rename,
                         FindingSet& findings) {
  const NamespaceTree& tree = history.get_tree();
  const Node subject = tree.locate_node(rename.subject);
  const Node destination = tree.locate_node(rename.destination);
  if (rename.is_destination_flushed && !rename.is_source_flushed &&
      history.is_dentry_readable(destination.get_directory(), rename.name) &&
      history.is_dentry_readable(subject.get_parent().get_directory(), tree.get_name(subject))) {
    findings.emplace(Finding::kDuplicatePrimary, get_inode_number(subject));
  }
  if (rename.replaced_file) {
    add_if_lost(expected, subject, findings);
    add_if_lost(expected, tree.locate_node(*rename.replaced_file), findings);
  }
  for (Node member = destination; rename.closes_cycle && member.path.size() >= subject.path.size();
       member = member.get_parent()) {
    add_if_lost(expected, member, findings);
  }
}

bool has_expected_winner(const ExpectedTree& expected, const rules::AuditRecord& record) {
  const std::optional<Node> node = expected.get_tree().locate_inode(record.inode);
  const std::optional<Placement> placement = node ? expected.get_placement(*node) : std::nullopt;
  if (!placement || record.claims.empty()) return false;
  // For an inode in lost+found, `winner` is that of the decision that sent it there.
  const evidence::Claim& claim = record.claims.front();
  return (placement->lost_reason != LostReason::kNone || record.winner == claim) &&
         claim.name == placement->location.name &&
         claim.parent == get_inode_number(expected.get_tree().locate_node(placement->location.parent));
}

}  // namespace

FindingCheck check_findings(const History& history, const plan::PlanSummary& summary,
                            engine::DatasetReader& datasets) {
  const ExpectedTree expected(history);
  FindingSet unseen_findings;
  for (uint64_t ordinal = 0; ordinal < history.get_parameters().rename_count; ++ordinal) {
    add_rename_findings(history, expected, history.get_file_rename(ordinal), unseen_findings);
  }
  for (const Rename& rename : history.get_directory_renames()) {
    add_rename_findings(history, expected, rename, unseen_findings);
  }
  FindingCheck check;
  for (const auto& finding : unseen_findings) {
    check.duplicate_primary_count += finding.first == Finding::kDuplicatePrimary ? 1 : 0;
    check.name_collision_count += finding.first == Finding::kNameCollision ? 1 : 0;
    check.cycle_count += finding.first == Finding::kCycle ? 1 : 0;
  }

  rules::AuditRecord record;
  for (auto cursor = datasets.open_cursor(rules::kAuditDataset, {}); cursor->is_valid(); cursor->advance()) {
    std::string_view payload = cursor->get_payload();
    consume_serialized(payload, record);
    const audit::FindingInfo& info = audit::get_finding_info(record.finding);
    const bool is_duplicate = record.finding == Finding::kDuplicatePrimary;
    if ((is_duplicate || info.severity == audit::Severity::kLostFound) &&
        unseen_findings.erase(std::pair(record.finding, record.inode)) == 0) {
      add_mismatch(check, fmt::format("unexpected {} for inode {:#x}", info.code, record.inode));
    }
    const bool is_placement = record.finding == Finding::kDentryRestored || record.finding == Finding::kMoved;
    if (!cephfs::is_regular_inode(record.inode) || !(is_duplicate || is_placement)) continue;
    ++check.compared_winner_count;
    if (!has_expected_winner(expected, record)) {
      add_mismatch(check, fmt::format("{} for inode {:#x} has the wrong winner", info.code, record.inode));
    }
  }
  for (const auto& [finding, inode] : unseen_findings) {
    add_mismatch(check, fmt::format("no {} for inode {:#x}", audit::get_finding_info(finding).code, inode));
  }
  if (summary.file_count != history.get_tree().count_files()) {
    add_mismatch(check, fmt::format("the plan has {} files, expected {}", summary.file_count,
                                    history.get_tree().count_files()));
  }
  return check;
}

}  // namespace nsrebuild::lab
