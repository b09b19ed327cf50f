#include "check/snapshot_visibility.h"

#include <absl/algorithm/container.h>

#include <tuple>

namespace nsrebuild::check {
namespace {

constexpr size_t kBytesPerDirectory = 512;

// A directory has one name in each snapshot. So a head dentry ends where a newer one starts, and starts after
// the snapshot dentries.
SnapRange limit_range(const LinkFact& link, const InodeFacts& facts) {
  SnapRange range = link.range;
  if (!link.is_head()) return range;
  for (const LinkFact& other : facts.links) {
    if (!other.is_head()) {
      range.first = std::max(range.first, other.range.last + 1);
    } else if (other.version > link.version) {
      range.last = std::min(range.last, std::max<SnapId>(other.range.first, 1) - 1);
    }
  }
  return range;
}

}  // namespace

SnapshotVisibility::SnapshotVisibility(engine::TaskContext& context, std::string_view snapshots_dataset)
    : facts_(context.open_table(kInodeFactsDataset)),
      snapshots_(context.open_table(snapshots_dataset)),
      max_directory_count_(context.get_memory_budget() / kBytesPerDirectory) {}

void SnapshotVisibility::load_directories(std::span<const uint64_t> keys) {
  if (directories_.size() > max_directory_count_) directories_.clear();
  std::vector<Directory*> owners;  // Of snapshots.
  for (std::vector<uint64_t> level(keys.begin(), keys.end()); !level.empty();) {
    std::erase_if(
        level, [&](uint64_t key) { return !directories_.try_emplace(evidence::get_key_inode(key)).second; });
    absl::c_sort(level);
    facts_->lookup_records(std::exchange(level, {}), [&](uint64_t key, InodeFacts&& facts) {
      Directory& directory = directories_.at(evidence::get_key_inode(key));
      for (const LinkFact& link : facts.links) {
        if (link.parent == 0 || link.is_hard_link) continue;
        directory.parents.emplace_back(link.parent, limit_range(link, facts));
        level.push_back(evidence::get_inode_key(link.parent));
      }
      directory.own_snap_ids = std::move(facts.own_snap_ids);
      if (!directory.own_snap_ids.empty()) owners.push_back(&directory);
    });
  }
  discard_removed_snapshots(owners);
}

void SnapshotVisibility::discard_removed_snapshots(std::span<Directory* const> directories) {
  SnapIds ids;
  for (const Directory* directory : directories) evidence::insert_snap_ids(ids, directory->own_snap_ids);
  absl::flat_hash_set<SnapId> existing_ids;
  snapshots_->lookup_keys(ids, [&](uint64_t id, std::string_view) { existing_ids.insert(id); });
  for (Directory* directory : directories)
    std::erase_if(directory->own_snap_ids, [&](SnapId id) { return !existing_ids.contains(id); });
}

SnapIds SnapshotVisibility::list_snapshots(InodeNumber directory) const {
  SnapIds ids;
  // Dentries from different times can form cycles.
  absl::flat_hash_set<std::tuple<InodeNumber, SnapId, SnapId>> visited;
  for (std::vector pending{std::pair(directory, SnapRange{})}; !pending.empty();) {
    const auto [inode, range] = pending.back();
    pending.pop_back();
    if (range.first > range.last || !visited.emplace(inode, range.first, range.last).second) continue;
    const Directory& ancestor = directories_.at(inode);
    evidence::insert_snap_ids(ids, evidence::select_snap_ids(ancestor.own_snap_ids, range));
    for (const auto& [parent, link_range] : ancestor.parents) {
      pending.emplace_back(
          parent, SnapRange{std::max(range.first, link_range.first), std::min(range.last, link_range.last)});
    }
  }
  return ids;
}

}  // namespace nsrebuild::check
