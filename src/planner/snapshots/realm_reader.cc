#include "planner/snapshots/realm_reader.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "planner/ancestry.h"
#include "planner/snapshots/snapshot_records.h"

namespace nsrebuild::planner {
namespace {

constexpr uint64_t kBytesPerNode = 256;

void sort_distinct(std::vector<uint64_t>& values) {
  absl::c_sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

}  // namespace

RealmReader::RealmReader(engine::DatasetReader& reader, uint64_t memory_budget, cephfs::SnapId max_first)
    : reader_(reader), memory_budget_(memory_budget), max_first_(max_first) {}

void RealmReader::load_realms(std::vector<InodeNumber> directories) {
  if (cached_bytes_ > memory_budget_) {
    nodes_.clear();
    cached_bytes_ = 0;
  }
  std::vector<InodeNumber> loaded;
  while (true) {
    std::erase_if(directories, [&](InodeNumber directory) {
      return directory == 0 || !nodes_.try_emplace(directory).second;
    });
    if (directories.empty()) break;
    read_nodes(directories);
    loaded.insert(loaded.end(), directories.begin(), directories.end());
    for (const InodeNumber directory : std::exchange(directories, {})) {
      for (const rules::RealmLink& link : nodes_.at(directory).record.links)
        directories.push_back(link.parent);
    }
  }
  discard_removed_snapshots(loaded);
  propagate_snapshots(loaded);
  for (const InodeNumber directory : loaded)
    cached_bytes_ += kBytesPerNode + 2 * get_realm(directory).snap_ids.capacity() * sizeof(cephfs::SnapId);
}

const rules::Realm& RealmReader::get_realm(InodeNumber directory) const {
  static const rules::Realm empty_realm;
  const auto found = nodes_.find(directory);
  return found == nodes_.end() ? empty_realm : found->second.realm;
}

bool RealmReader::may_be_below(InodeNumber directory, InodeNumber ancestor, cephfs::SnapId id) const {
  absl::flat_hash_set<InodeNumber> visited{directory};
  for (std::vector pending{directory}; !pending.empty();) {
    const auto node = nodes_.find(pending.back());
    pending.pop_back();
    if (node == nodes_.end()) continue;
    for (const rules::RealmLink& link : node->second.record.links) {
      if (get_dentry_range(link).contains(id) && visited.insert(link.parent).second)
        pending.push_back(link.parent);
    }
  }
  return visited.contains(ancestor);
}

evidence::SnapRange RealmReader::get_dentry_range(const rules::RealmLink& link) const {
  const bool has_valid_first = link.dentry_first != 0 && link.dentry_first <= max_first_;
  return {has_valid_first ? link.dentry_first : link.range.first, link.range.last};
}

void RealmReader::read_nodes(std::span<const InodeNumber> directories) {
  if (!rows_) {
    rows_ = reader_.open_table(kDirectoryRowsDataset);
    revised_rows_ = reader_.open_table(kRevisedRowsDataset);
    records_ = reader_.open_table(kRealmRecordsDataset);
    snapshots_ = reader_.open_table(kDirectorySnapshotsDataset);
  }
  std::vector<uint64_t> keys;
  absl::c_transform(directories, std::back_inserter(keys), evidence::get_inode_key);
  absl::c_sort(keys);
  const auto add_row = [&](uint64_t key, const DirectoryRow& row) {
    Node& node = nodes_.at(evidence::get_key_inode(key));
    node.exists |= row.is_in_tree();
    node.is_unlinked |= row.revision == DirectoryRow::kEvicted && row.is_deleted;
    if (row.revision == DirectoryRow::kResolved)
      node.record.links = {{.parent = row.link.parent, .dentry_first = row.first}};
  };
  rows_->lookup_records(keys, add_row);
  revised_rows_->lookup_records(keys, add_row);
  records_->lookup_records(keys, [&](uint64_t key, rules::RealmRecord&& record) {
    nodes_.at(evidence::get_key_inode(key)).record = std::move(record);
  });
}

void RealmReader::discard_removed_snapshots(std::span<const InodeNumber> directories) {
  std::vector<uint64_t> ids;
  for (const InodeNumber directory : directories)
    absl::c_copy(nodes_.at(directory).record.snap_ids, std::back_inserter(ids));
  if (ids.empty()) return;
  sort_distinct(ids);
  absl::flat_hash_set<cephfs::SnapId> existing_ids;
  snapshots_->lookup_keys(ids, [&](uint64_t id, std::string_view) { existing_ids.insert(id); });
  for (const InodeNumber directory : directories) {
    rules::RealmRecord& record = nodes_.at(directory).record;
    for (evidence::SnapIds* snap_ids : {&record.snap_ids, &record.own_snap_ids})
      std::erase_if(*snap_ids, [&](cephfs::SnapId id) { return !existing_ids.contains(id); });
  }
}

// Links from different times can form cycles. The least fixed point does not depend on the order of updates.
void RealmReader::propagate_snapshots(std::vector<InodeNumber> directories) {
  absl::flat_hash_map<InodeNumber, std::vector<InodeNumber>> children;
  for (const InodeNumber directory : directories) {
    for (const rules::RealmLink& link : nodes_.at(directory).record.links)
      children[link.parent].push_back(directory);
  }
  while (!directories.empty()) {
    const InodeNumber directory = directories.back();
    directories.pop_back();
    if (update_realm(nodes_.at(directory)))
      absl::c_copy(children[directory], std::back_inserter(directories));
  }
}

bool RealmReader::update_realm(Node& node) const {
  rules::Realm realm{.has_lost_entries = node.record.has_lost_entries};
  // If a snapshot includes a directory that an MDS has unlinked, that MDS wrote a snapshot dentry for it.
  const bool has_head_dentry = node.exists && !node.is_unlinked;
  evidence::SnapIds copied_ids;
  for (const rules::RealmLink& link : node.record.links) {
    const auto parent = nodes_.find(link.parent);
    if (parent == nodes_.end() || (link.kind == rules::RealmLink::kHeadDentry && !has_head_dentry) ||
        (link.kind == rules::RealmLink::kBacktrace && !parent->second.record.has_lost_entries)) {
      continue;
    }
    const rules::Realm& parent_realm = parent->second.realm;
    const auto visible = evidence::select_snap_ids(parent_realm.visible_snap_ids, get_dentry_range(link));
    if (link.kind == rules::RealmLink::kStaleDentry) {
      evidence::insert_snap_ids(copied_ids, visible);
      continue;
    }
    const auto inherited = link.kind == rules::RealmLink::kFormerDentry
                               ? visible
                               : evidence::select_snap_ids(parent_realm.snap_ids, link.range);
    realm.has_snapshot_link |= link.kind != rules::RealmLink::kHeadDentry && !inherited.empty();
    evidence::insert_snap_ids(realm.snap_ids, inherited);
    evidence::insert_snap_ids(realm.snap_ids, visible);
    evidence::insert_snap_ids(realm.visible_snap_ids, visible);
  }
  if (has_head_dentry || realm.has_snapshot_link)
    evidence::insert_snap_ids(realm.snap_ids, node.record.snap_ids);
  std::erase_if(copied_ids, [&](cephfs::SnapId id) { return !absl::c_binary_search(realm.snap_ids, id); });
  evidence::insert_snap_ids(realm.visible_snap_ids, copied_ids);
  evidence::insert_snap_ids(realm.visible_snap_ids, node.record.own_snap_ids);
  const bool has_changed = realm.snap_ids.size() != node.realm.snap_ids.size() ||
                           realm.visible_snap_ids.size() != node.realm.visible_snap_ids.size();
  node.realm = std::move(realm);
  return has_changed;
}

}  // namespace nsrebuild::planner
