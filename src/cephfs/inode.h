// Inodes, as dentries, journals and base inode objects embed them.
#pragma once

#include <sys/stat.h>

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "cephfs/frag.h"
#include "cephfs/types.h"

namespace nsrebuild::cephfs {

constexpr uint64_t kNoInlineData = UINT64_MAX;

// client_writeable_range_t: the bytes that a client may write without asking the MDS.
struct ClientRange {
  uint64_t first_offset = 0;
  uint64_t last_offset = 0;
  SnapId follows = 0;
  Envelope envelope{2, 2};

  bool operator==(const ClientRange&) const = default;
};

struct Quota {
  int64_t max_bytes = 0;
  int64_t max_files = 0;
  Envelope envelope{1, 1};

  bool operator==(const Quota&) const = default;
};

// inode_t. The members have Ceph's names, and the defaults of an inode that an MDS creates.
struct Inode {
  InodeNumber number = 0;
  uint32_t rdev = 0;
  Time ctime;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  int32_t nlink = 1;
  uint8_t unused_anchored = 0;
  uint8_t dir_hash = 0;
  uint8_t unused_dir_layout[7] = {};
  FileLayout layout;
  uint64_t size = 0;
  uint32_t truncate_seq = 1;
  uint64_t truncate_size = UINT64_MAX;
  uint64_t truncate_from = 0;
  uint32_t truncate_pending = 0;
  Time mtime;
  Time atime;
  uint32_t time_warp_seq = 0;
  std::map<int64_t, ClientRange> client_ranges;
  FragStat dirstat;
  NestStat rstat;
  NestStat accounted_rstat;
  uint64_t version = 1;
  uint64_t file_data_version = 0;
  uint64_t xattr_version = 1;
  uint64_t backtrace_version = 0;
  std::vector<int64_t> old_pools;  // Ascending.
  uint64_t max_size_ever = 0;
  uint64_t inline_version = kNoInlineData;
  std::string inline_data;
  Quota quota;
  std::string stray_prior_path;
  uint64_t last_scrub_version = 0;
  Time last_scrub_stamp;
  Time btime;
  uint64_t change_attr = 0;
  int32_t export_pin = -1;
  double export_random_pin = 0;
  uint8_t flags = 0;  // Bit 0 is the distributed pin.
  uint8_t fscrypt_flag = 0;
  std::string fscrypt_auth;  // Since version 18.
  std::string fscrypt_file;
  std::string fscrypt_last_block;  // Since version 19.
  Envelope envelope{17, 6};

  bool is_directory() const { return S_ISDIR(mode); }
  bool is_regular_file() const { return S_ISREG(mode); }
  bool is_symlink() const { return S_ISLNK(mode); }
  bool operator==(const Inode&) const = default;
};

using XattrMap = std::map<std::string, std::string>;

// old_inode_t: the attributes that snapshots `first` to the map key see.
struct OldInode {
  SnapId first = 0;
  Inode inode;
  XattrMap xattrs;
  Envelope envelope{2, 2};

  bool operator==(const OldInode&) const = default;
};

struct InodeStore {
  Inode inode;
  std::string symlink_target;  // Encoded only if inode.is_symlink().
  FragTree frag_tree;
  XattrMap xattrs;
  std::string snap_blob;  // Empty, or an encoded SnapRealm (cephfs/snapshot.h).
  std::map<SnapId, OldInode> old_inodes;
  SnapId oldest_snap = kHeadSnapId;
  uint32_t damage_flags = 0;
  // Old releases omit damage_flags (1), or oldest_snap as well (2), without a lower version.
  uint8_t omitted_field_count = 0;
  Envelope envelope{6, 4};

  bool operator==(const InodeStore&) const = default;
};

// Returns an empty inode of version 1, owned by root, with every timestamp set to `time` and an rstat that
// counts the inode itself. `mode` includes the file type. Directories usually have the default `layout`.
Inode make_inode(InodeNumber number, uint32_t mode, Time time, const FileLayout& layout = {});

// Whether clients transform the names in the directory `inode`: it is encrypted, or has a character map (case
// folding and normalization). Subdirectories inherit both.
bool has_name_encoding(const Inode& inode);

constexpr bool is_known_file_type(uint32_t mode) {
  return S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) || S_ISFIFO(mode) || S_ISSOCK(mode) ||
         S_ISCHR(mode) || S_ISBLK(mode);
}

// Returns the d_type that a remote dentry stores for an inode with `mode`, and the reverse.
constexpr uint8_t get_dentry_type(uint32_t mode) { return (mode & S_IFMT) >> 12; }
constexpr uint32_t get_file_type(uint8_t dentry_type) { return (uint32_t{dentry_type} << 12) & S_IFMT; }

// The form with an envelope.
InodeStore decode_inode_store(std::string_view bytes);
std::string encode_inode_store(const InodeStore& store);

// The data of a base inode object (format_base_inode_object_name).
InodeStore decode_base_inode(std::string_view bytes);
std::string encode_base_inode(const InodeStore& store);

// Return the inodes of a new filesystem, with the statistics of an empty directory.
InodeStore make_root_inode(int64_t data_pool, Time time);
// `number` is an mdsdir or a stray directory.
InodeStore make_system_directory_inode(InodeNumber number, Time time);

}  // namespace nsrebuild::cephfs
