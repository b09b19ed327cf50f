// The `parent` and `symlink` xattrs of an inode's object 0.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cephfs/types.h"

namespace nsrebuild::cephfs {

// inode_backpointer_t
struct Backpointer {
  InodeNumber parent = 0;
  std::string name;
  uint64_t version = 0;  // Of the inode that `name` names, not of `parent`.
  Envelope envelope{2, 2};

  bool operator==(const Backpointer&) const = default;
};

// inode_backtrace_t
struct Backtrace {
  InodeNumber inode = 0;
  std::vector<Backpointer> ancestors;  // Nearest parent first.
  int64_t pool = -1;
  std::vector<int64_t> old_pools;
  Envelope envelope{5, 4};

  bool operator==(const Backtrace&) const = default;
};

Backtrace decode_backtrace(std::string_view bytes);
std::string encode_backtrace(const Backtrace& backtrace);

struct BackpointerView {
  InodeNumber parent = 0;
  std::string_view name;
  uint64_t version = 0;
};

// A backtrace whose names refer to the decoded bytes. It cannot be encoded.
struct BacktraceView {
  InodeNumber inode = 0;
  std::vector<BackpointerView> ancestors;
  int64_t pool = -1;
  std::vector<int64_t> old_pools;
};

// Overwrites `view`, and does not allocate once its vectors have the capacity.
void decode_backtrace(std::string_view bytes, BacktraceView& view);

// The `symlink` xattr, which Ceph 17 and later write.
std::string decode_symlink_target(std::string_view bytes);
std::string encode_symlink_target(std::string_view target);

}  // namespace nsrebuild::cephfs
