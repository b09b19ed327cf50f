// One complete listing of a directory, which an open directory handle serves. Not thread-safe.
#pragma once

#include <cstdio>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "cephfs/types.h"

namespace nsrebuild::mount {

struct ListedEntry {
  cephfs::InodeNumber inode = 0;
  uint8_t dentry_type = 0;
  std::string_view name;
  NSREBUILD_FIELDS(inode, dentry_type, name)
};

class Listing {
 public:
  // Entries beyond `memory_limit_bytes` spill to an unlinked temporary file.
  explicit Listing(size_t memory_limit_bytes = 4 << 20) : memory_limit_bytes_(memory_limit_bytes) {}

  void append_entry(const ListedEntry& entry);
  // Calls `consume` for the entries from `offset` on, until it returns false. `offset` is 0 or an earlier
  // `next_offset`.
  void read_entries(uint64_t offset,
                    const std::function<bool(const ListedEntry&, uint64_t next_offset)>& consume) const;

 private:
  size_t memory_limit_bytes_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> spill_file_{nullptr, &std::fclose};
  uint64_t spilled_bytes_ = 0;
  std::string buffer_;  // Follows the spilled bytes.
};

}  // namespace nsrebuild::mount
