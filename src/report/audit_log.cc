#include "report/audit_log.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <dirent.h>
#include <fmt/format.h>

namespace nsrebuild::report {
namespace {

void visit_records(engine::DatasetReader& plan, engine::KeyRange range, const RecordConsumer& consume) {
  for (auto cursor = plan.open_cursor(rules::kAuditDataset, range); cursor->is_valid(); cursor->advance())
    consume(cursor->get_record());
}

}  // namespace

bool is_within_any(std::string_view path, const Subtrees& roots) {
  if (!path.starts_with('/')) return false;
  for (; !path.empty(); path = path.substr(0, path.rfind('/'))) {
    if (roots.contains(path)) return true;
  }
  return roots.contains("/");
}

bool has_claim_at(const rules::AuditRecord& record, cephfs::InodeNumber parent, std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return parent != 0 && std::ranges::any_of(record.claims, [&](const evidence::Claim& claim) {
           return claim.parent == parent && claim.name == name;
         });
}

bool is_lost_found_path(std::string_view path) {
  return path.starts_with("/lost+found/") || path.starts_with("/lost+found.");
}

// The previous path of a moved directory starts with the repaired path of its former parent.
Subtrees list_current_subtrees(const RecordSource& for_each_record, const std::string& path,
                               Departures departures) {
  std::set findings{audit::Finding::kMoved, audit::Finding::kDuplicatePrimary};
  for (const audit::FindingInfo& info : audit::list_findings()) {
    if (info.severity == audit::Severity::kLostFound) findings.insert(info.finding);
  }
  Subtrees roots{path};
  std::set<cephfs::InodeNumber> followed_inodes;  // A directory can move below its own former path.
  for (size_t root_count = 0; path != "/" && root_count < roots.size();) {
    root_count = roots.size();
    for_each_record(findings, [&](const rules::AuditRecord& record) {
      const std::string& previous = record.previous_path;
      if (record.file_type != DT_DIR || record.path.empty() || !previous.starts_with('/') ||
          followed_inodes.contains(record.inode))
        return;
      std::vector<std::string> moved;
      if (departures == Departures::kAll || is_lost_found_path(record.path) ? is_within_any(previous, roots)
                                                                            : roots.contains(previous))
        moved.push_back(record.path);
      for (auto root = roots.lower_bound(previous + '/');
           root != roots.end() && root->starts_with(previous + '/'); ++root)
        moved.push_back(record.path + root->substr(previous.size()));
      std::erase_if(moved, [&](const std::string& root) { return is_within_any(root, roots); });
      if (!moved.empty()) followed_inodes.insert(record.inode);
      roots.insert(moved.begin(), moved.end());
    });
  }
  return roots;
}

void for_each_audit_record(engine::DatasetReader& plan, const AuditFilter& filter,
                           const RecordConsumer& consume) {
  engine::KeyRange range;
  if (filter.inode) range = {evidence::get_inode_key(*filter.inode), evidence::get_inode_key(*filter.inode)};
  const RecordSource source = [&](const std::set<audit::Finding>& findings,
                                  const RecordConsumer& consume_any) {
    for_each_audit_record(plan, {findings}, consume_any);
  };
  const Subtrees roots =
      filter.path ? list_current_subtrees(source, *filter.path, Departures::kAll) : Subtrees{};
  visit_records(plan, range, [&](const rules::AuditRecord& record) {
    if (!filter.findings.empty() && !filter.findings.contains(record.finding)) return;
    // Every record, also one without a path, is within the root.
    if (!filter.path || *filter.path == "/" || is_within_any(record.path, roots) ||
        is_within_any(record.previous_path, roots) ||
        has_claim_at(record, filter.parent_inode, *filter.path) ||
        (filter.path_inode != 0 &&
         std::ranges::count(record.claims, filter.path_inode, &evidence::Claim::parent) > 0) ||
        std::ranges::any_of(record.link_paths,
                            [&](const auto& link) { return is_within_any(link.path, roots); }))
      consume(record);
  });
}

std::string format_inode(cephfs::InodeNumber inode) { return fmt::format("{:#x}", inode); }

std::optional<cephfs::InodeNumber> parse_inode(std::string_view text) {
  const absl::string_view digits(text.data(), text.size());
  cephfs::InodeNumber inode = 0;
  // Only the regular inodes of rank 255 have as many hex digits as any regular inode has decimal digits.
  const bool is_hex = absl::SimpleHexAtoi(digits, &inode) &&
                      (absl::StartsWithIgnoreCase(digits, "0x") || cephfs::is_regular_inode(inode));
  cephfs::InodeNumber decimal = 0;
  const bool is_decimal = absl::SimpleAtoi(digits, &decimal);
  if (is_decimal && (!is_hex || cephfs::is_regular_inode(decimal))) return decimal;
  return is_hex ? std::optional(inode) : std::nullopt;
}

// absl::CUnescape would take every hex digit after "\x".
std::string unescape_name(std::string_view text) {
  std::string name;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '\\') {
      name += text[index];
    } else if (text.compare(++index, 1, "x") != 0) {
      name += '\\';
    } else {
      name += static_cast<char>(std::strtoul(std::string(text.substr(index + 1, 2)).c_str(), nullptr, 16));
      index += 2;
    }
  }
  return name;
}

std::string_view get_type_name(uint8_t file_type) {
  switch (file_type) {
    case DT_DIR:
      return "directory";
    case DT_REG:
      return "file";
    case DT_LNK:
      return "symlink";
    default:
      return "special";
  }
}

std::string format_ownership(const evidence::Ownership& ownership) {
  return fmt::format("{}:{} {:04o}", ownership.uid, ownership.gid, ownership.permissions);
}

std::string format_likely_owner(uint32_t uid, uint32_t gid) { return fmt::format("{}:{}", uid, gid); }

}  // namespace nsrebuild::report
