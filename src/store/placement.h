// RADOS's mapping from object names to listing positions, and from positions to PGs.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "store/object_store.h"

namespace nsrebuild::store {

uint32_t reverse_bits(uint32_t value);

// A listing appends this to the name of an object that has a locator key. A read of the bare name would reach
// another object.
constexpr char kLocatorNameSuffix[] = " (with a locator key)";

// The listing position of an object that has no locator key.
uint32_t compute_position(std::string_view rados_namespace, std::string_view name);

// The index of the PG that holds `position` in a pool of `pg_count` PGs.
uint32_t compute_pg_index(uint32_t position, uint32_t pg_count);

// The positions that PG `pg_index` holds in a pool of `pg_count` PGs.
HashRange compute_pg_range(uint32_t pg_index, uint32_t pg_count);

// The PG indices of a pool of `pg_count` PGs, in position order.
std::vector<uint32_t> list_pg_indices_by_position(uint32_t pg_count);

// For example "2.1f".
std::string format_pg_id(PoolId pool, uint32_t pg_index);

}  // namespace nsrebuild::store
