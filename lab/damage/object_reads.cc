#include "lab/damage/object_reads.h"

#include <iterator>

namespace nsrebuild::lab {

std::vector<store::ReadResult> read_all_pages(store::ObjectReader& reader,
                                              const std::vector<store::ReadRequest>& requests) {
  std::vector<store::ReadResult> results = reader.read_batch(requests);
  for (size_t index = 0; index < results.size(); ++index) {
    store::ReadResult& result = results[index];
    while (result.has_more_omap) {
      store::ReadResult page = reader.read_object(
          {.object = requests[index].object, .omap_range = store::OmapRange{result.omap.back().first}});
      std::move(page.omap.begin(), page.omap.end(), std::back_inserter(result.omap));
      result.has_more_omap = page.has_more_omap;
    }
  }
  return results;
}

}  // namespace nsrebuild::lab
