#include "planner/dirfrag_reader.h"

#include <absl/algorithm/container.h>

namespace nsrebuild::planner {

store::ObjectId get_dirfrag_object(int64_t metadata_pool, cephfs::DirfragId dirfrag) {
  return {metadata_pool, "", cephfs::format_object_name(dirfrag.inode, dirfrag.frag.value)};
}

const std::string* find_omap_value(const store::ReadResult& result, std::string_view key) {
  const auto found =
      absl::c_partition_point(result.omap, [&](const auto& entry) { return entry.first < key; });
  return found != result.omap.end() && found->first == key ? &found->second : nullptr;
}

store::ReadRequest& ReadBatch::get_request(const store::ObjectId& object) {
  const auto [entry, is_new] = indexes_.emplace(object, requests_.size());
  if (is_new) requests_.push_back({.object = object});
  return requests_[entry->second];
}

void ReadBatch::execute(store::ObjectReader& reader) {
  for (store::ReadRequest& request : requests_) {
    std::vector<std::string>& keys = request.omap_keys;
    absl::c_sort(keys);
    keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  }
  results_ = reader.read_batch(requests_);
}

}  // namespace nsrebuild::planner
