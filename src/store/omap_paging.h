// Reads of omaps that may exceed the page that an OSD returns at a time.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "store/object_store.h"

namespace nsrebuild::store {

// An OSD limits a page only by its entry count, so the earlier entries must predict the next page's bytes.
class OmapPageSizer {
 public:
  void add_page(const ReadResult& page);
  // Returns OmapRange::max_entries for each of `read_count` reads that share `byte_limit`.
  uint64_t compute_page_size(uint64_t byte_limit, size_t read_count = 1) const;

 private:
  uint64_t entry_count_ = 0;
  uint64_t max_entry_bytes_ = 0;
};

// Calls `consume` for each omap entry of `object` whose key extends `prefix`, in key order. It may move from
// its arguments.
void for_each_omap_entry(ObjectReader& reader, const ObjectId& object, std::string_view prefix,
                         const std::function<void(std::string& key, std::string& value)>& consume);

// Like ObjectReader::read_batch, but follows each omap_range to the end of the omap.
std::vector<ReadResult> read_all_pages(ObjectReader& reader, const std::vector<ReadRequest>& requests);

}  // namespace nsrebuild::store
