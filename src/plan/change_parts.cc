#include "plan/change_parts.h"

#include <algorithm>
#include <utility>

namespace nsrebuild::plan {

// Of a part's write, or of its undo. Ceph allows no osd_max_write_size below 4 MiB.
constexpr size_t kMaxPartBytes = 3 << 20;

namespace {

// Parts sort by their serialized bytes, and a varint starts with its low bits. So from the first index of two
// bytes on, the groups of 7 bits are reversed.
uint32_t make_part_index(uint32_t position) {
  if (position < 128) return position;
  return 1U << 21 | (position & 127) << 14 | (position >> 7 & 127) << 7 | position >> 14;
}

}  // namespace

void PartSplitter::add_entry(std::string key, ValueChange value) {
  const auto& [prior, planned] = value;
  const size_t entry_bytes = key.size() + std::max(prior ? prior->size() : 0, planned ? planned->size() : 0);
  if (!change_.omap.empty() &&
      (part_bytes_ + entry_bytes > kMaxPartBytes || change_.omap.size() == max_part_entries_)) {
    consume_({.inode = change_.inode,
              .index = change_.index,
              .object = change_.object,
              .part_index = std::exchange(change_.part_index, make_part_index(++part_count_)),
              .directory = change_.directory,
              .prior_version = change_.prior_version,
              .prior_mtime_ns = change_.prior_mtime_ns,
              .removes_object = change_.removes_object,
              .omap = std::exchange(change_.omap, {})});
    part_bytes_ = 0;
  }
  part_bytes_ += entry_bytes;
  change_.omap.emplace_hint(change_.omap.end(), std::move(key), std::move(value));
}

std::vector<ObjectChange> split_into_parts(ObjectChange change) {
  std::vector<ObjectChange> parts;
  std::map<std::string, ValueChange> omap = std::exchange(change.omap, {});
  PartSplitter splitter(std::move(change), SIZE_MAX,
                        [&](ObjectChange&& part) { parts.push_back(std::move(part)); });
  while (!omap.empty()) {
    auto node = omap.extract(omap.begin());
    splitter.add_entry(std::move(node.key()), std::move(node.mapped()));
  }
  splitter.finish_change();
  return parts;
}

}  // namespace nsrebuild::plan
