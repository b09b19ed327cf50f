// Dataset keys that make the objects of each primary host one key range, so that tasks on that host read and
// write them. The host is only a preference, and no result depends on it. See journal/local-repairs.md.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "engine/job.h"
#include "evidence/settings.h"
#include "store/osd_placement.h"

namespace nsrebuild::plan {

// The host of each PG's primary OSD at one time. It is empty if locality gains nothing.
struct PrimaryHosts {
  std::vector<std::string> names;  // Those of the metadata pool come first. An unknown host's is empty.
  store::PoolId metadata_pool = -1;
  std::map<store::PoolId, std::vector<uint32_t>> name_indexes;  // By pool, and then by PG index.
  NSREBUILD_FIELDS(names, metadata_pool, name_indexes)

  bool is_empty() const { return names.empty(); }
};

// The result is empty for a single host.
PrimaryHosts find_primary_hosts(const evidence::Settings& settings, const store::OsdPlacement& placement);

// The hosts for a dataset of about `record_count` records, or none if each would get too few. The keys of a
// dataset must all follow one order, so the first result is stored as `value_name`.
PrimaryHosts choose_primary_hosts(engine::Coordinator& coordinator, std::string_view value_name,
                                  const evidence::Settings& settings, uint64_t record_count);

class HostOrder {
 public:
  // `hosts` is not empty, and must outlive this object.
  explicit HostOrder(const PrimaryHosts& hosts);

  // The objects of a PG are in listing order. Different objects may share a key.
  uint64_t get_key(const store::ObjectId& object) const;
  // Gives `stage` tasks on the hosts, unless its input of `record_count` records has too few for each.
  // Each task reads every run of its input. The engine splits a long task when threads are idle.
  void assign_tasks(const engine::DatasetReader& reader, uint64_t record_count, engine::StageSpec& stage,
                    uint64_t records_per_task = 2048) const;

 private:
  struct PoolKeys {
    uint64_t keys_per_pg = 0;
    std::vector<uint64_t> first_keys;  // By PG index.
  };

  const PrimaryHosts& hosts_;
  std::map<store::PoolId, PoolKeys> pools_;
  std::vector<uint64_t> host_first_keys_;
};

}  // namespace nsrebuild::plan
