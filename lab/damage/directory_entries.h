// Every name that a directory has had: its generated entries, and the renames into it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "lab/damage/history.h"

namespace nsrebuild::lab {

struct DirectoryEntry {
  Node node;
  std::string name;
  std::optional<Rename> incoming_rename;  // Empty for a generated entry.
};

// Thread-safe. `history` must outlive it.
class DirectoryEntries {
 public:
  explicit DirectoryEntries(const History& history) : history_(history) {}

  // A directory's entries are the values of get_entry for the slots below the count.
  uint32_t count_slots(const Directory& directory) const;
  std::optional<DirectoryEntry> get_entry(const Node& directory, uint32_t slot) const;

  // Calls `consume` for the entries whose names hash to the leaf.
  void visit_leaf(const Node& directory, uint32_t leaf_ordinal,
                  const std::function<void(DirectoryEntry&)>& consume) const;

 private:
  using SlotsByLeaf = std::vector<std::vector<uint32_t>>;

  SlotsByLeaf group_slots(const Node& directory) const;

  const History& history_;
  // Finding the names of one leaf means hashing all of the directory's, so the huge directories' groups are
  // kept: 4 bytes per entry.
  mutable std::mutex mutex_;
  mutable std::map<uint64_t, SlotsByLeaf> cached_slots_;
};

}  // namespace nsrebuild::lab
