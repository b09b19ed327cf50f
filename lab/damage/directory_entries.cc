#include "lab/damage/directory_entries.h"

#include "lab/generator/metadata.h"
#include "lab/generator/work_units.h"

namespace nsrebuild::lab {

uint32_t DirectoryEntries::count_slots(const Directory& directory) const {
  return directory.file_count + directory.child_count + history_.count_incoming_slots(directory);
}

std::optional<DirectoryEntry> DirectoryEntries::get_entry(const Node& directory, uint32_t slot) const {
  const NamespaceTree& tree = history_.get_tree();
  const Directory& parent = directory.get_directory();
  const uint32_t generated_count = parent.file_count + parent.child_count;
  if (slot >= generated_count) {
    std::optional<Rename> rename = history_.get_incoming_rename(parent, slot - generated_count);
    if (!rename) return std::nullopt;
    return DirectoryEntry{tree.locate_node(rename->subject), rename->name, rename};
  }
  DirectoryEntry entry{directory};
  if (slot < parent.file_count) {
    entry.node.file = parent.first_file + slot;
  } else {
    entry.node.path.push_back(tree.get_child(parent, slot - parent.file_count));
  }
  entry.name = tree.get_name(entry.node);
  return entry;
}

DirectoryEntries::SlotsByLeaf DirectoryEntries::group_slots(const Node& directory) const {
  const uint32_t split_bits = get_split_bits(history_.get_tree(), directory.get_directory());
  const uint32_t slot_count = count_slots(directory.get_directory());
  SlotsByLeaf slots(1U << split_bits);
  for (uint32_t slot = 0; slot < slot_count; ++slot) {
    if (split_bits == 0) {
      slots[0].push_back(slot);
    } else if (const std::optional<DirectoryEntry> entry = get_entry(directory, slot)) {
      slots[find_leaf_ordinal(split_bits, entry->name)].push_back(slot);
    }
  }
  return slots;
}

void DirectoryEntries::visit_leaf(const Node& directory, uint32_t leaf_ordinal,
                                  const std::function<void(DirectoryEntry&)>& consume) const {
  std::vector<uint32_t> slots;
  if (is_huge_directory(history_.get_tree(), directory)) {
    const std::lock_guard lock(mutex_);
    SlotsByLeaf& cached = cached_slots_[directory.get_index()];
    if (cached.empty()) cached = group_slots(directory);
    slots = cached[leaf_ordinal];
  } else {
    slots = std::move(group_slots(directory)[leaf_ordinal]);
  }
  for (const uint32_t slot : slots) {
    if (std::optional<DirectoryEntry> entry = get_entry(directory, slot)) consume(*entry);
  }
}

}  // namespace nsrebuild::lab
