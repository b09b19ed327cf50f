// The stored form of the MDS interlock, which publish/mds_interlock.h sets and releases: in the session map
// of each rank, a key that is not a client's name. An MDS loads that map before its journal, logs the key and
// marks its rank damaged.
#pragma once

#include <vector>

#include "evidence/settings.h"
#include "store/object_store.h"

namespace nsrebuild::job {

constexpr char kInterlockKey[] = "unfinished recovery: run nsrebuild recover";

std::vector<store::ObjectId> list_session_maps(const evidence::Settings& settings);
// Returns how many of those objects have kInterlockKey.
size_t count_interlocked_ranks(store::ObjectReader& reader, const evidence::Settings& settings);

}  // namespace nsrebuild::job
