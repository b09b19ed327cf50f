// Reads of whole omaps.
#pragma once

#include <vector>

#include "store/object_store.h"

namespace nsrebuild::lab {

// Like ObjectReader::read_batch, but follows each omap_range to the end of the omap.
std::vector<store::ReadResult> read_all_pages(store::ObjectReader& reader,
                                              const std::vector<store::ReadRequest>& requests);

}  // namespace nsrebuild::lab
