// A filesystem as its users see it, and the POSIX operations on it. It knows nothing of dirfrags, versions or
// recovery.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cephfs/inode.h"

namespace nsrebuild::lab {

using cephfs::InodeNumber;

// Files are written and truncated in words of this size.
constexpr uint64_t kWordSize = sizeof(uint64_t);
constexpr char kLostAndFoundName[] = "lost+found";

// A number from here on represents an inode whose creation has not returned its real number.
constexpr InodeNumber kFirstPlaceholderInode = InodeNumber{1} << 60;

// An unset attribute may have any value: it was lost, or the writer's clock determined it.
struct LostValues {
  uint32_t type = S_IFREG;
  cephfs::XattrMap xattrs;
  std::string symlink_target;

  bool operator==(const LostValues&) const = default;
};

struct ModelInode {
  uint32_t type = S_IFREG;
  std::optional<uint32_t> permissions;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<cephfs::Time> mtime;  // Always unset for a directory.
  cephfs::XattrMap xattrs;
  std::string symlink_target;
  uint64_t size = 0;                   // Of a regular file.
  std::map<uint64_t, uint64_t> words;  // The words that are not 0, by file offset.
  std::map<std::string, InodeNumber> entries;
  // Only its backtrace records this file's move to another directory, where more users may reach it.
  bool may_lose_group_and_other_bits = false;
  // Set if the attributes are lost. A replaced job's move log may still have them, and they then return as
  // root's.
  std::optional<LostValues> lost_values;

  bool operator==(const ModelInode&) const = default;
};

enum class OperationKind { kCreate, kLink, kUnlink, kRename, kWrite, kTruncate, kSetAttributes, kSetXattrs };

struct EntryName {
  InodeNumber directory = 0;
  std::string name;

  auto operator<=>(const EntryName&) const = default;
};

struct Operation {
  OperationKind kind = OperationKind::kCreate;
  InodeNumber inode = 0;  // kUnlink and kRename affect whichever inode `source` names.
  EntryName source;       // For kUnlink and kRename.
  EntryName destination;  // For kCreate, kLink and kRename.
  uint64_t offset = 0;    // Of the word for kWrite, or the new size for kTruncate.
  uint64_t word = 0;
  ModelInode values;  // The attributes that the operation sets.
};

std::string_view get_operation_name(OperationKind kind);
std::string describe_operation(const Operation& operation);

struct ModelPath {
  std::string path;  // Empty for the root.
  EntryName entry;
  InodeNumber inode = 0;
};

struct ModelTree {
  std::map<InodeNumber, ModelInode> inodes;  // Includes those that have lost their last name.

  // Returns false, with nothing changed, if POSIX refuses `operation`.
  bool apply_operation(const Operation& operation);
  // Lists the root and every name outside lost+found, parents first.
  std::vector<ModelPath> list_paths() const;
  // Whether `inode` is `directory`, or has a name below it.
  bool contains_inode(InodeNumber directory, InodeNumber inode) const;
  void renumber_inode(InodeNumber old_number, InodeNumber new_number);

  bool operator==(const ModelTree&) const = default;
};

// Describes each difference. lost+found of `actual` may have further directories, and the inodes that
// have no name in `expected`.
std::vector<std::string> list_differences(const ModelTree& expected, const ModelTree& actual);

}  // namespace nsrebuild::lab
