#include "lab/checker/lost_and_found.h"

#include <fmt/format.h>

#include "lab/generator/metadata.h"

namespace nsrebuild::lab {
namespace {

constexpr size_t kMaxEntryCount = 10'000;
constexpr size_t kMaxDepth = 16;

}  // namespace

// Walks down to the generated inodes. The directories above them have other inode numbers.
LostAndFound::LostAndFound(store::ObjectReader& reader, const NamespaceTree& tree,
                           const ExpectedTree& expected, const InodeChecker& inode_checker,
                           const cephfs::InodeStore& root, CheckReport* report)
    : reader_(reader), pool_(tree.get_parameters().metadata_pool) {
  CheckReport own_report;
  StoredTree stored_tree(reader, pool_, own_report);
  std::vector<cephfs::InodeStore> level;
  if (auto top = stored_tree.lookup_names({{&root, std::string(kLostAndFoundName)}}).front()) {
    if (top->inode.uid != 0 || (top->inode.mode & 077) != 0) {
      own_report.add_violation(Violation::kWrongAttributes,
                               "lost+found is accessible to users other than root");
    }
    level.push_back(std::move(*top));
  }
  for (size_t depth = 0; !level.empty(); ++depth) {
    std::vector<DirectoryRange> ranges;
    for (const cephfs::InodeStore& directory : level) {
      if (report != nullptr || directory.inode.dirstat.subdirectory_count > 0) {
        ranges.push_back({&directory, {}});
      } else {
        unlisted_directories_.push_back(directory);
      }
    }
    std::vector<cephfs::InodeStore> next_level;
    for (std::vector<StoredEntry>& entries : stored_tree.read_ranges(ranges)) {
      if (entries.size() > kMaxEntryCount) {
        own_report.add_violation(
            Violation::kDamagedDirfrag,
            fmt::format("lost+found directory {:#x} has {} entries", entries.front().parent, entries.size()));
      }
      for (StoredEntry& entry : entries) {
        const cephfs::InodeNumber number = entry.store.inode.number;
        const std::optional<Node> node = tree.locate_inode(number);
        if (!node && entry.store.inode.is_directory() && depth < kMaxDepth) {
          inode_checker.check_allocation(number, own_report);
          next_level.push_back(std::move(entry.store));
        } else if (!node || depth == 0 || !entries_.try_emplace(number, entry).second) {
          own_report.add_violation(Violation::kUnexpectedEntry, describe_dentry(entry.parent, entry.name));
        } else if (const auto placement = expected.get_placement(*node);
                   !placement || placement->lost_reason == LostReason::kNone) {
          own_report.add_violation(Violation::kNeedlessLostAndFound, entry.name);
        }
      }
    }
    level = std::move(next_level);
  }
  stored_tree.require_no_hard_links();
  if (report != nullptr) report->add_report(own_report);
}

std::string LostAndFound::format_name(const Node& node, const Placement& placement) {
  return fmt::format("{:x}.{}", get_inode_number(node), placement.location.name);
}

const StoredEntry* LostAndFound::find_entry(const Node& node, const Placement& placement) {
  const cephfs::InodeNumber number = get_inode_number(node);
  const std::string name = format_name(node, placement);
  const std::lock_guard lock(mutex_);
  if (!entries_.contains(number)) {
    std::vector<std::pair<const cephfs::InodeStore*, std::string>> names;
    names.reserve(unlisted_directories_.size());
    for (const cephfs::InodeStore& directory : unlisted_directories_) names.emplace_back(&directory, name);
    CheckReport unused_report;
    auto inodes = StoredTree(reader_, pool_, unused_report).lookup_names(names);
    for (size_t index = 0; index < inodes.size(); ++index) {
      std::optional<cephfs::InodeStore>& inode = inodes[index];
      if (inode && inode->inode.number == number)
        entries_[number] = {unlisted_directories_[index].inode.number, name, std::move(*inode)};
    }
  }
  const auto found = entries_.find(number);
  return found != entries_.end() && found->second.name == name ? &found->second : nullptr;
}

}  // namespace nsrebuild::lab
