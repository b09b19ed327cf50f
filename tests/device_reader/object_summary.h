// Everything that the device reader provides about an object, in a form that librados can produce too.
#pragma once

#include "bluestore/osd_reader.h"

namespace nsrebuild::bluestore {

struct ObjectSummary {
  uint32_t position = 0;
  std::string rados_namespace;
  std::string name;
  uint64_t user_version = 0;  // 0 for a whiteout.
  uint64_t clone_count = 0;
  uint64_t omap_entry_count = 0;
  uint64_t digest =
      0;  // Of the stat, the xattrs, the omap, and the snap ids, sizes and xattrs of the clones.
  auto operator<=>(const ObjectSummary&) const = default;
};

// Sorted.
std::vector<ObjectSummary> summarize_pool(store::ObjectReader& reader, store::PoolId pool, bool has_omaps);

// `object` is the cursor's last. `on_entry` is called for each omap entry. Returns nothing if the object is
// not decoded or has changed.
std::optional<ObjectSummary> summarize_object(PgCursor& cursor, const ListedObject& object,
                                              const std::function<void()>& on_entry);

}  // namespace nsrebuild::bluestore
