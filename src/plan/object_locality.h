// Cuts the stages that build and write objects into tasks on the hosts of the objects' primary OSDs.
// A host is only a preference, and no result depends on it. See journal/local-repairs.md.
#pragma once

#include <string>
#include <vector>

#include "engine/stage.h"
#include "evidence/settings.h"
#include "store/osd_placement.h"

namespace nsrebuild::plan {

// The host of each PG's primary OSD at one time.
struct PrimaryHosts {
  std::vector<std::string> names;  // The name of an unknown host is empty.
  // Indexes of `names`, by pool in scan::list_pools_in_key_order, and then by PG index. Empty for one host.
  std::vector<std::vector<uint32_t>> name_indexes;
  NSREBUILD_FIELDS(names, name_indexes)
};

PrimaryHosts find_primary_hosts(const evidence::Settings& settings, const store::OsdPlacement& placement);

// A permutation of the object keys that makes the PGs of each host one key range. A task then gets the edits
// of all of its PGs from one read of each run.
class HostOrder {
 public:
  HostOrder(const evidence::Settings& settings, const PrimaryHosts& hosts);

  // `object_key` is from scan::get_object_key.
  uint64_t get_ordered_key(uint64_t object_key) const;
  // The first object key of the adjacent PGs on one host that include `object_key`.
  uint64_t find_range_start(uint64_t object_key) const { return find_range(object_key).keys.first; }
  bool are_on_one_host(uint64_t object_key, uint64_t other_key) const {
    return find_range(object_key).host_index == find_range(other_key).host_index;
  }

  bool is_worth_pg_tasks(const engine::DatasetReader& reader, uint64_t record_count) const;

  // Both leave `stage` as it is if its `record_count` input records are too few.
  // Tasks over ordered keys: a few for each host.
  void assign_host_tasks(const engine::DatasetReader& reader, uint64_t record_count,
                         engine::StageSpec& stage) const;
  // Tasks over object keys: one for each PG, or for adjacent PGs on one host.
  void assign_pg_tasks(const engine::DatasetReader& reader, uint64_t record_count,
                       engine::StageSpec& stage) const;

 private:
  struct HostRange {
    engine::KeyRange keys;
    uint64_t first_ordered_key = 0;
    uint32_t host_index = 0;
    store::PoolId pool = -1;  // With `pg_index`, the first PG.
    uint32_t pg_index = 0;
  };

  const HostRange& find_range(uint64_t object_key) const;

  std::vector<std::string> host_names_;
  uint32_t metadata_host_count_ = 0;       // Most changes are to dirfrags.
  std::vector<HostRange> ranges_;          // They tile the object keys, in order.
  std::vector<uint64_t> host_key_counts_;  // Modulo 2^64.
};

}  // namespace nsrebuild::plan
