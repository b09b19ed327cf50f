// The dataset keys of a filesystem's objects.
//
// Each pool has a range of keys, in which its objects are in listing order. So every PG is one key range,
// whatever the PG count. The metadata pool has the lower half of the key space, and the data pools share the
// upper half.
#pragma once

#include "evidence/settings.h"
#include "store/object_store.h"

namespace nsrebuild::scan {

// The metadata pool, and then the data pools: the order of their key ranges.
std::vector<store::PoolId> list_pools_in_key_order(const evidence::Settings& settings);

// The key of the objects at listing position `position` of `pool`.
uint64_t get_position_key(const evidence::Settings& settings, store::PoolId pool, uint32_t position);

// The key of a dirfrag, base inode or data object. Different objects may share a key.
uint64_t get_object_key(const evidence::Settings& settings, const store::ObjectId& object);

// The key of a journal, purge queue or table.
uint64_t get_system_object_key(std::string_view name);

}  // namespace nsrebuild::scan
