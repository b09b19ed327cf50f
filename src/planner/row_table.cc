#include "planner/row_table.h"

#include <absl/algorithm/container.h>

namespace nsrebuild::planner {
namespace {

constexpr uint64_t kBytesPerKey = 64;  // With the caller's own sets.

}  // namespace

void RowTable::load_rows(std::span<const InodeNumber> inodes) {
  std::vector<uint64_t> keys;
  for (const InodeNumber inode : inodes) {
    if (rows_.try_emplace(inode).second) keys.push_back(evidence::get_inode_key(inode));
  }
  memory_bytes_ += keys.size() * kBytesPerKey;
  absl::c_sort(keys);
  table_->lookup_keys(keys, [&](uint64_t key, std::string_view payload) {
    rows_[evidence::get_key_inode(key)] = std::make_unique<DirectoryRow>(deserialize<DirectoryRow>(payload));
    memory_bytes_ += sizeof(DirectoryRow) + payload.size();
  });
}

void RowTable::insert_row(InodeNumber inode, DirectoryRow row) {
  const auto [entry, is_new] = rows_.try_emplace(inode);
  if (!is_new) return;
  memory_bytes_ += kBytesPerKey + sizeof(DirectoryRow) + row.link.name.size();
  entry->second = std::make_unique<DirectoryRow>(std::move(row));
}

const DirectoryRow* RowTable::find_row(InodeNumber inode) const {
  const auto found = rows_.find(inode);
  return found == rows_.end() ? nullptr : found->second.get();
}

void RowTable::clear_rows() {
  rows_.clear();
  memory_bytes_ = 0;
}

}  // namespace nsrebuild::planner
