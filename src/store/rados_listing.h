// Exact listing of a hash range on RADOS.
#pragma once

#include <functional>

#include "store/rados_client.h"

namespace nsrebuild::store {

// Implements ObjectReader::list_objects. The next page is fetched while `consume` runs.
void list_rados_objects(RadosClient& client, PoolId pool, HashRange range,
                        const std::function<bool(ListPage&)>& consume);

// The cursor before every object at `position`. Position 2^32 is the end of the pool.
librados::ObjectCursor make_cursor(PoolId pool, uint64_t position);

uint64_t get_cursor_position(const librados::ObjectCursor& cursor);

}  // namespace nsrebuild::store
