#include "job/interlock_keys.h"

#include <algorithm>

#include "cephfs/types.h"

namespace nsrebuild::job {

std::vector<store::ObjectId> list_session_maps(const evidence::Settings& settings) {
  std::vector<store::ObjectId> objects;
  objects.reserve(settings.ranks.size());
  for (const cephfs::Rank rank : settings.ranks)
    objects.push_back({settings.metadata_pool, "", cephfs::format_session_map_object_name(rank)});
  return objects;
}

size_t count_interlocked_ranks(store::ObjectReader& reader, const evidence::Settings& settings) {
  std::vector<store::ReadRequest> requests;
  for (const store::ObjectId& object : list_session_maps(settings))
    requests.push_back({.object = object, .omap_keys = {kInterlockKey}});
  return std::ranges::count_if(reader.read_batch(requests),
                               [](const store::ReadResult& result) { return !result.omap.empty(); });
}

}  // namespace nsrebuild::job
