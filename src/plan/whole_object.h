// Reads and replaces whole objects of the metadata pool.
#pragma once

#include <optional>
#include <string>

#include "plan/change_parts.h"

namespace nsrebuild::plan {

// Returns the object's data, xattrs, omap header and entire omap. The object must not change meanwhile.
store::ReadResult read_whole_object(store::ObjectReader& reader, const store::ObjectId& object);

// Likewise, but with only the first page of the omap.
store::ReadResult read_object_start(store::ObjectReader& reader, const store::ObjectId& object);

// The contents of an object with no omap keys.
struct ObjectContents {
  std::string data;
  std::string omap_header;
  NSREBUILD_FIELDS(data, omap_header)
};

// Passes the parts of the change from `stored` to `contents` to `consume`, or none if they are equal. Without
// `contents`, the change removes the object. Otherwise it keeps the xattrs. `reader` serves the omap if
// `stored` has only a part of it.
void make_replacement(store::ObjectReader& reader, const store::ObjectId& object, store::ReadResult stored,
                      const std::optional<ObjectContents>& contents, PartConsumer consume);

}  // namespace nsrebuild::plan
