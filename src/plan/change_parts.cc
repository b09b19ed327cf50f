#include "plan/change_parts.h"

#include <algorithm>

namespace nsrebuild::plan {

// Of a part's write, or of its undo. Ceph allows no osd_max_write_size below 4 MiB.
constexpr size_t kMaxPartBytes = 3 << 20;

std::vector<ObjectChange> split_into_parts(ObjectChange change) {
  std::vector<ObjectChange> parts;
  size_t part_bytes = 0;
  for (auto entry = change.omap.begin(); entry != change.omap.end(); ++entry) {
    const auto& [prior, planned] = entry->second;
    const size_t entry_bytes =
        entry->first.size() + std::max(prior ? prior->size() : 0, planned ? planned->size() : 0);
    if (part_bytes > 0 && part_bytes + entry_bytes > kMaxPartBytes) {
      ObjectChange& part = parts.emplace_back(ObjectChange{.inode = change.inode,
                                                           .index = change.index,
                                                           .object = change.object,
                                                           .directory = change.directory,
                                                           .prior_version = change.prior_version,
                                                           .prior_mtime_ns = change.prior_mtime_ns,
                                                           .removes_object = change.removes_object});
      while (change.omap.begin() != entry) part.omap.insert(change.omap.extract(change.omap.begin()));
      part_bytes = 0;
    }
    part_bytes += entry_bytes;
  }
  parts.push_back(std::move(change));
  for (size_t index = 0; index < parts.size(); ++index) parts[index].part_index = index;
  return parts;
}

}  // namespace nsrebuild::plan
