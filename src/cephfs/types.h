// Scalar types, layouts, statistics, reserved inode numbers and object names.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/serialize.h"
#include "cephfs/envelope.h"

namespace nsrebuild::cephfs {

using InodeNumber = uint64_t;
using SnapId = uint64_t;
using Rank = uint32_t;

constexpr SnapId kHeadSnapId = 0xfffffffffffffffe;
constexpr SnapId kFirstSnapId = 2;  // `first` of a dentry in a filesystem that never had a snapshot.

struct Time {
  uint32_t seconds = 0;
  uint32_t nanoseconds = 0;

  auto operator<=>(const Time&) const = default;
  NSREBUILD_FIELDS(seconds, nanoseconds)
};

// file_layout_t. The default value is that of a directory without a layout of its own. Here and in the
// statistics, comparison and NSREBUILD_FIELDS exclude the members that only preserve the encoding.
struct FileLayout {
  uint32_t stripe_unit = 0;
  uint32_t stripe_count = 0;
  uint32_t object_size = 0;
  int64_t pool = -1;
  std::string pool_namespace;
  Envelope envelope{2, 2};  // Version 0 is the fixed-size legacy encoding.

  NSREBUILD_FIELDS(stripe_unit, stripe_count, object_size, pool, pool_namespace)
  bool operator==(const FileLayout& other) const { return tie_fields() == other.tie_fields(); }
};

// Whether the striping parameters are ones that Ceph accepts. `layout.pool` is not examined.
bool is_valid_layout(const FileLayout& layout);
// Returns 4 MiB objects without striping.
FileLayout make_default_layout(int64_t pool);

struct ObjectPosition {
  uint64_t index = 0;
  uint64_t offset = 0;

  bool operator==(const ObjectPosition&) const = default;
};

// The next three functions require is_valid_layout(layout).
ObjectPosition map_file_offset(const FileLayout& layout, uint64_t file_offset);
// Returns the file offset after the last byte of object `index` with `length` bytes, or 0 if `length` is 0.
// Saturates at UINT64_MAX.
uint64_t get_object_end_offset(const FileLayout& layout, uint64_t index, uint64_t length);
// Returns the number of object indexes that a file of `file_size` bytes spans.
uint64_t get_object_count(const FileLayout& layout, uint64_t file_size);

// The value of the `layout` xattr.
FileLayout decode_layout(std::string_view bytes);
std::string encode_layout(const FileLayout& layout);

// frag_info_t
struct FragStat {
  uint64_t version = 0;
  Time mtime;
  int64_t file_count = 0;
  int64_t subdirectory_count = 0;
  uint64_t change_attr = 0;
  Envelope envelope{3, 2};

  NSREBUILD_FIELDS(version, mtime, file_count, subdirectory_count, change_attr)
  bool operator==(const FragStat& other) const { return tie_fields() == other.tie_fields(); }
};

// nest_info_t
struct NestStat {
  uint64_t version = 0;
  int64_t byte_count = 0;
  int64_t file_count = 0;
  int64_t subdirectory_count = 0;
  int64_t snapshot_count = 0;
  Time ctime;
  int64_t unused_anchor_count = 0;
  Envelope envelope{3, 2};

  NSREBUILD_FIELDS(version, byte_count, file_count, subdirectory_count, snapshot_count, ctime)
  bool operator==(const NestStat& other) const { return tie_fields() == other.tie_fields(); }
};

// An element of interval_set<inodeno_t>.
struct InodeRange {
  InodeNumber start = 0;
  uint64_t length = 0;

  auto operator<=>(const InodeRange&) const = default;
  NSREBUILD_FIELDS(start, length)
};

constexpr Rank kMaxRankCount = 0x100;
constexpr uint32_t kStrayDirectoriesPerRank = 10;

constexpr InodeNumber kRootInode = 1;
constexpr InodeNumber kGlobalSnapRealmInode = 3;
constexpr InodeNumber kLostAndFoundInode = 4;
constexpr InodeNumber kFirstRegularInode = InodeNumber{1} << 40;

constexpr InodeNumber get_mdsdir_inode(Rank rank) { return 0x100 + rank; }
constexpr InodeNumber get_journal_inode(Rank rank) { return 0x200 + rank; }
constexpr InodeNumber get_backup_journal_inode(Rank rank) { return 0x300 + rank; }
constexpr InodeNumber get_journal_pointer_inode(Rank rank) { return 0x400 + rank; }
constexpr InodeNumber get_purge_queue_inode(Rank rank) { return 0x500 + rank; }
constexpr InodeNumber get_stray_inode(Rank rank, uint32_t index) {
  return 0x600 + InodeNumber{rank} * kStrayDirectoriesPerRank + index;
}

constexpr bool is_mdsdir(InodeNumber inode) {
  return inode >= get_mdsdir_inode(0) && inode < get_mdsdir_inode(kMaxRankCount);
}
// Base inodes have no dentry: root, the mdsdirs and the global snaprealm.
constexpr bool is_base_inode(InodeNumber inode) {
  return inode == kRootInode || inode == kGlobalSnapRealmInode || is_mdsdir(inode);
}
constexpr bool is_stray_directory(InodeNumber inode) {
  return inode >= get_stray_inode(0, 0) && inode < get_stray_inode(kMaxRankCount, 0);
}
// Whether `inode` is a directory of an MDS rank that clients never see.
constexpr bool is_private_directory(InodeNumber inode) {
  return is_mdsdir(inode) || is_stray_directory(inode);
}
// Whether the objects of `inode` are a journal, a journal pointer or a purge queue.
constexpr bool is_log_inode(InodeNumber inode) {
  return inode >= get_journal_inode(0) && inode < get_purge_queue_inode(kMaxRankCount);
}
// Whether `inode` is in the range of some rank's inode table.
constexpr bool is_regular_inode(InodeNumber inode) {
  return inode >= kFirstRegularInode && inode < kFirstRegularInode * (kMaxRankCount + 1);
}

// Returns the range from which `rank` allocates inode numbers.
constexpr InodeRange get_rank_inode_range(Rank rank) {
  return {kFirstRegularInode * (rank + 1), kFirstRegularInode};
}
// Returns the rank that allocated a regular inode or that owns an mdsdir, log or stray directory, else 0.
constexpr Rank get_inode_rank(InodeNumber inode) {
  if (is_regular_inode(inode)) return inode / kFirstRegularInode - 1;
  if (is_stray_directory(inode)) return (inode - get_stray_inode(0, 0)) / kStrayDirectoriesPerRank;
  return is_mdsdir(inode) || is_log_inode(inode) ? inode % kMaxRankCount : 0;
}

// Returns the name of a stray directory in its mdsdir: "stray0" to "stray9".
std::string format_stray_directory_name(InodeNumber stray_directory);
// Returns the name of `inode` inside a stray directory.
std::string format_stray_dentry_name(InodeNumber inode);

struct ObjectId {
  InodeNumber inode = 0;
  uint64_t index = 0;  // The object index of a file or journal, or Frag::value of a dirfrag.

  auto operator<=>(const ObjectId&) const = default;
};

std::string format_object_name(InodeNumber inode, uint64_t index);
// Accepts exactly the names that format_object_name returns.
std::optional<ObjectId> parse_object_name(std::string_view name);

// "<inode>.00000000.inode"
std::string format_base_inode_object_name(InodeNumber inode);
std::optional<InodeNumber> parse_base_inode_object_name(std::string_view name);

std::string format_journal_pointer_object_name(Rank rank);
std::string format_inode_table_object_name(Rank rank);
std::string format_session_map_object_name(Rank rank);
constexpr char kSnapTableObjectName[] = "mds_snaptable";

// Xattrs of object 0.
constexpr char kBacktraceXattr[] = "parent";
constexpr char kLayoutXattr[] = "layout";
constexpr char kSymlinkXattr[] = "symlink";

constexpr size_t kMaxNameLength = 255;
// Whether `name` has 1 to 255 bytes, is neither "." nor "..", and contains neither '/' nor NUL.
bool is_valid_dentry_name(std::string_view name);

}  // namespace nsrebuild::cephfs
