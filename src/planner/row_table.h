// Looks up DirectoryRow records in one dataset, and keeps them decoded.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>

#include "planner/directory_row.h"

namespace nsrebuild::planner {

class RowTable {
 public:
  RowTable(engine::DatasetReader& reader, std::string_view dataset) : table_(reader.open_table(dataset)) {}

  // Reads the last row of each of `inodes` that is not loaded yet, in one lookup.
  void load_rows(std::span<const InodeNumber> inodes);
  // Sets the row of `inode` without a lookup, unless it is loaded.
  void insert_row(InodeNumber inode, DirectoryRow row);
  // Returns null if the inode has no row or is not loaded. A row is valid until clear_rows.
  const DirectoryRow* find_row(InodeNumber inode) const;
  uint64_t get_memory_bytes() const { return memory_bytes_; }
  void clear_rows();

 private:
  std::unique_ptr<engine::Table> table_;
  absl::flat_hash_map<InodeNumber, std::unique_ptr<DirectoryRow>> rows_;  // Null for an inode without a row.
  uint64_t memory_bytes_ = 0;
};

}  // namespace nsrebuild::planner
