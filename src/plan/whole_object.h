// Reads and replaces whole objects of the metadata pool.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "plan/plan.h"

namespace nsrebuild::plan {

// Returns the object's data, xattrs, omap header and entire omap. The object must not change meanwhile.
store::ReadResult read_whole_object(store::ObjectReader& reader, const store::ObjectId& object);

// The contents of an object with no omap keys.
struct ObjectContents {
  std::string data;
  std::string omap_header;
  NSREBUILD_FIELDS(data, omap_header)
};

// Returns the parts of the change from `stored` to `contents`, or none if they are equal. Without `contents`,
// the change removes the object. Otherwise it keeps the xattrs.
std::vector<ObjectChange> make_replacement(const store::ObjectId& object, store::ReadResult stored,
                                           const std::optional<ObjectContents>& contents);

}  // namespace nsrebuild::plan
