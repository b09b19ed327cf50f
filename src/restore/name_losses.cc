#include "restore/name_losses.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace nsrebuild::restore {
namespace {

using audit::Finding;

// Only the detail has the counts, as "nlink 3 -> 1" in every format.
std::optional<NameLosses::LinkCounts> parse_link_counts(const std::string& detail) {
  const std::vector<std::string> words = absl::StrSplit(detail, absl::ByAnyChar(" ;,"));
  NameLosses::LinkCounts counts;
  if (words.size() < 4 || !absl::SimpleAtoi(words[1], &counts.surviving) ||
      !absl::SimpleAtoi(words[3], &counts.repaired) || counts.surviving <= counts.repaired)
    return std::nullopt;
  return counts;
}

}  // namespace

std::vector<Finding> NameLosses::list_relevant_findings() {
  return {Finding::kFragmentMissing,  Finding::kDentryCorrupt, Finding::kEntriesMissing,
          Finding::kEntriesUncertain, Finding::kNoBacktrace,   Finding::kLinksLost,
          Finding::kLinkCount};
}

void NameLosses::add_record(const rules::AuditRecord& record) {
  if (!record.path.starts_with('/') || record.path.find("/.snap/") != std::string::npos) return;
  const Finding finding = record.finding;
  if (finding == Finding::kFragmentMissing || finding == Finding::kDentryCorrupt) {
    damaged_directories.insert(record.inode);
  } else if (finding == Finding::kEntriesMissing || finding == Finding::kEntriesUncertain) {
    short_directories.insert(record.inode);
  } else if (finding == Finding::kNoBacktrace || finding == Finding::kLinksLost) {
    nameless_files.emplace(record.inode, record.path);
  } else if (finding == Finding::kLinkCount) {
    if (const auto counts = parse_link_counts(record.detail)) link_counts.emplace(record.inode, *counts);
  }
}

std::set<uint64_t> select_reported_inodes(engine::DatasetReader& plan, const std::vector<uint64_t>& inodes) {
  std::set<uint64_t> keys;
  for (const uint64_t inode : inodes) keys.insert(evidence::get_inode_key(inode));
  std::set<uint64_t> reported;
  plan.open_table(rules::kAuditDataset)
      ->lookup_keys(std::vector(keys.begin(), keys.end()),
                    [&](uint64_t key, std::string_view) { reported.insert(evidence::get_key_inode(key)); });
  return reported;
}

}  // namespace nsrebuild::restore
