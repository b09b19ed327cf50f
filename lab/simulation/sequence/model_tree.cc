#include "lab/simulation/sequence/model_tree.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>

namespace nsrebuild::lab {
namespace {

// Returns 0 if the name does not exist.
InodeNumber find_inode(const ModelTree& tree, const EntryName& entry) {
  const auto directory = tree.inodes.find(entry.directory);
  if (directory == tree.inodes.end()) return 0;
  const auto found = directory->second.entries.find(entry.name);
  return found == directory->second.entries.end() ? 0 : found->second;
}

bool add_name(ModelTree& tree, const Operation& operation) {
  const EntryName& entry = operation.destination;
  if (!tree.contains_inode(cephfs::kRootInode, entry.directory) || find_inode(tree, entry) != 0) return false;
  if (operation.kind == OperationKind::kCreate &&
      !tree.inodes.emplace(operation.inode, operation.values).second)
    return false;
  tree.inodes.at(entry.directory).entries[entry.name] = operation.inode;
  return true;
}

bool remove_name(ModelTree& tree, const EntryName& entry) {
  const InodeNumber inode = find_inode(tree, entry);
  if (inode == 0 || !tree.inodes.at(inode).entries.empty()) return false;
  tree.inodes.at(entry.directory).entries.erase(entry.name);
  return true;
}

bool move_name(ModelTree& tree, const EntryName& source, const EntryName& destination) {
  const InodeNumber inode = find_inode(tree, source);
  if (inode == 0 || !tree.contains_inode(cephfs::kRootInode, destination.directory) ||
      tree.contains_inode(inode, destination.directory)) {
    return false;
  }
  if (const InodeNumber replaced = find_inode(tree, destination); replaced != 0) {
    if (replaced == inode) return true;
    if (S_ISDIR(tree.inodes.at(replaced).type) != S_ISDIR(tree.inodes.at(inode).type)) return false;
    if (!remove_name(tree, destination)) return false;
  }
  tree.inodes.at(source.directory).entries.erase(source.name);
  tree.inodes.at(destination.directory).entries[destination.name] = inode;
  return true;
}

void update_inode(ModelInode& inode, const Operation& operation) {
  const ModelInode& values = operation.values;
  if (operation.kind == OperationKind::kSetXattrs) {
    inode.xattrs = values.xattrs;
    return;
  }
  inode.mtime = values.mtime;
  if (operation.kind == OperationKind::kWrite) {
    inode.words[operation.offset] = operation.word;
    inode.size = std::max(inode.size, operation.offset + kWordSize);
  } else if (operation.kind == OperationKind::kTruncate) {
    inode.words.erase(inode.words.lower_bound(operation.offset), inode.words.end());
    inode.size = operation.offset;
  } else {
    inode.permissions = values.permissions;
    inode.may_lose_group_and_other_bits = false;
    inode.uid = values.uid;
    inode.gid = values.gid;
  }
}

std::string describe_inode(const ModelInode& inode) {
  const auto format_attribute = [](const std::optional<uint32_t>& value, std::string_view format) {
    return value ? fmt::format(fmt::runtime(format), *value) : "any";
  };
  return fmt::format(
      "type {:o}, mode {}, owner {}:{}, mtime {}, xattrs {}, target '{}', size {}, words {}", inode.type,
      format_attribute(inode.permissions, "{:o}"), format_attribute(inode.uid, "{}"),
      format_attribute(inode.gid, "{}"),
      inode.mtime ? fmt::format("{}.{:09}", inode.mtime->seconds, inode.mtime->nanoseconds) : "any",
      inode.xattrs, inode.symlink_target, inode.size, inode.words);
}

// Ignores the entries.
bool match_inode(const ModelInode& expected, ModelInode actual) {
  if (actual.uid == 0 && actual.gid == 0 &&
      expected.lost_values == LostValues{actual.type, actual.xattrs, actual.symlink_target}) {
    actual.type = expected.type;
    actual.xattrs = expected.xattrs;
    actual.symlink_target = expected.symlink_target;
  }
  actual.lost_values = expected.lost_values;
  if (!expected.permissions) actual.permissions.reset();
  actual.may_lose_group_and_other_bits = expected.may_lose_group_and_other_bits;
  if (expected.may_lose_group_and_other_bits && expected.permissions &&
      actual.permissions == (*expected.permissions & ~(S_IRWXG | S_IRWXO)))
    actual.permissions = expected.permissions;
  if (!expected.uid) actual.uid.reset();
  if (!expected.gid) actual.gid.reset();
  if (!expected.mtime) actual.mtime.reset();
  actual.entries = expected.entries;
  return actual == expected;
}

struct TreeComparison {
  const ModelTree& expected_tree;
  const ModelTree& actual_tree;
  std::vector<std::string> differences;

  void compare_inodes(const std::string& path, InodeNumber expected_number, InodeNumber number) {
    const bool is_new = expected_number >= kFirstPlaceholderInode && !expected_tree.inodes.contains(number);
    if (number != expected_number && !is_new)
      return differences.push_back(
          fmt::format("{} is inode {:#x}; expected {:#x}", path, number, expected_number));
    const ModelInode& expected = expected_tree.inodes.at(expected_number);
    const ModelInode& actual = actual_tree.inodes.at(number);
    if (!match_inode(expected, actual)) {
      differences.push_back(fmt::format("{} (inode {:#x}) has {}; expected {}", path, number,
                                        describe_inode(actual), describe_inode(expected)));
    }
    compare_entries(path, expected, actual);
  }

  void compare_entries(const std::string& path, const ModelInode& expected, const ModelInode& actual) {
    for (const auto& [name, inode] : expected.entries) {
      if (actual.entries.contains(name)) {
        compare_inodes(fmt::format("{}/{}", path, name), inode, actual.entries.at(name));
      } else {
        differences.push_back(fmt::format("{}/{} (inode {:#x}) is missing", path, name, inode));
      }
    }
    for (const auto& [name, inode] : actual.entries) {
      if (!expected.entries.contains(name)) check_additional_entry(fmt::format("{}/{}", path, name), inode);
    }
  }

  void check_additional_entry(const std::string& path, InodeNumber number) {
    if (path.starts_with(fmt::format("/{}", kLostAndFoundName))) {
      if (expected_tree.inodes.contains(number)) return compare_inodes(path, number, number);
      const ModelInode& actual = actual_tree.inodes.at(number);
      if (S_ISDIR(actual.type)) return compare_entries(path, {}, actual);
    }
    differences.push_back(fmt::format("{} (inode {:#x}) should not exist", path, number));
  }
};

}  // namespace

std::string_view get_operation_name(OperationKind kind) {
  constexpr std::array kNames{"create", "link",     "unlink",  "rename",
                              "write",  "truncate", "setattr", "setxattr"};
  return kNames.at(static_cast<size_t>(kind));
}

std::string describe_operation(const Operation& operation) {
  std::string text = fmt::format("{} {:#x}", get_operation_name(operation.kind), operation.inode);
  if (operation.kind == OperationKind::kCreate) text += fmt::format(" of type {:o}", operation.values.type);
  if (operation.source.directory != 0)
    text += fmt::format(" from {:#x}/{}", operation.source.directory, operation.source.name);
  if (operation.destination.directory != 0)
    text += fmt::format(" to {:#x}/{}", operation.destination.directory, operation.destination.name);
  if (operation.kind == OperationKind::kWrite) text += fmt::format(" word {}", operation.word);
  if (operation.kind == OperationKind::kWrite || operation.kind == OperationKind::kTruncate)
    text += fmt::format(" at offset {}", operation.offset);
  return text;
}

bool ModelTree::apply_operation(const Operation& operation) {
  if (operation.kind == OperationKind::kCreate || operation.kind == OperationKind::kLink)
    return add_name(*this, operation);
  if (operation.kind == OperationKind::kUnlink) return remove_name(*this, operation.source);
  if (operation.kind == OperationKind::kRename)
    return move_name(*this, operation.source, operation.destination);
  const auto found = inodes.find(operation.inode);
  if (found == inodes.end()) return false;
  update_inode(found->second, operation);
  return true;
}

std::vector<ModelPath> ModelTree::list_paths() const {
  std::vector<ModelPath> paths{{.inode = cephfs::kRootInode}};
  for (size_t index = 0; index < paths.size(); ++index) {
    const ModelPath parent = paths[index];
    for (const auto& [name, inode] : inodes.at(parent.inode).entries) {
      if (name != kLostAndFoundName) paths.push_back({parent.path + "/" + name, {parent.inode, name}, inode});
    }
  }
  return paths;
}

bool ModelTree::contains_inode(InodeNumber directory, InodeNumber inode) const {
  return directory == inode || absl::c_any_of(inodes.at(directory).entries, [&](const auto& entry) {
           return contains_inode(entry.second, inode);
         });
}

void ModelTree::renumber_inode(InodeNumber old_number, InodeNumber new_number) {
  auto node = inodes.extract(old_number);
  if (!node) return;
  inodes[new_number] = std::move(node.mapped());
  for (auto& [number, inode] : inodes) {
    for (auto& [name, target] : inode.entries) {
      if (target == old_number) target = new_number;
    }
  }
}

std::vector<std::string> list_differences(const ModelTree& expected, const ModelTree& actual) {
  TreeComparison comparison{expected, actual};
  comparison.compare_inodes("", cephfs::kRootInode, cephfs::kRootInode);
  return comparison.differences;
}

}  // namespace nsrebuild::lab
