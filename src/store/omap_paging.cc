#include "store/omap_paging.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace nsrebuild::store {

void OmapPageSizer::add_page(const ReadResult& page) {
  entry_count_ += page.omap.size();
  for (const auto& [key, value] : page.omap)
    max_entry_bytes_ = std::max(max_entry_bytes_, key.size() + value.size());
}

uint64_t OmapPageSizer::compute_page_size(uint64_t byte_limit, size_t read_count) const {
  constexpr uint64_t kMinEntryBytes = 1024;
  constexpr uint64_t kMaxEntryBytes = 64 << 10;  // The default mds_max_xattr_pairs_size.
  constexpr uint64_t kMaxPageSize = 1024;
  constexpr uint64_t kMaxGrowthFactor = 32;
  const uint64_t total_count =
      std::min(byte_limit / std::max(max_entry_bytes_, kMinEntryBytes),
               std::max(byte_limit / kMaxEntryBytes, entry_count_ * kMaxGrowthFactor));
  return std::clamp<uint64_t>(total_count / read_count, 1, kMaxPageSize);
}
namespace {

// Passes the pages after the key `start_after` to `consume`, until it returns false.
void for_each_page(ObjectReader& reader, const ObjectId& object, std::string start_after,
                   const std::function<bool(ReadResult&)>& consume) {
  ReadRequest request{.object = object, .omap_range = OmapRange{std::move(start_after)}};
  for (bool has_more = true; has_more;) {
    ReadResult page = reader.read_object(request);
    has_more = page.has_more_omap && !page.omap.empty();
    if (has_more) request.omap_range->start_after = page.omap.back().first;
    if (!consume(page)) return;
  }
}

}  // namespace

void for_each_omap_entry(ObjectReader& reader, const ObjectId& object, std::string_view prefix,
                         const std::function<void(std::string&, std::string&)>& consume) {
  for_each_page(reader, object, std::string(prefix), [&](ReadResult& page) {
    for (auto& [key, value] : page.omap) {
      if (!key.starts_with(prefix)) return false;
      consume(key, value);
    }
    return true;
  });
}

std::vector<ReadResult> read_all_pages(ObjectReader& reader, const std::vector<ReadRequest>& requests) {
  std::vector<ReadResult> results = reader.read_batch(requests);
  for (size_t index = 0; index < results.size(); ++index) {
    ReadResult& result = results[index];
    if (!std::exchange(result.has_more_omap, false) || result.omap.empty()) continue;
    for_each_page(reader, requests[index].object, result.omap.back().first, [&](ReadResult& page) {
      std::move(page.omap.begin(), page.omap.end(), std::back_inserter(result.omap));
      return true;
    });
  }
  return results;
}

}  // namespace nsrebuild::store
