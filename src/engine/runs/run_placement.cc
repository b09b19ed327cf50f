#include "engine/runs/run_placement.h"

#include <absl/algorithm/container.h>
#include <xxhash.h>

#include <set>

#include "engine/runs/data_writes.h"
#include "engine/runs/run_objects.h"
#include "store/placement.h"

namespace nsrebuild::engine {
namespace {

constexpr size_t kPeerCount = 4;
// A write under another name adds to the load, so it waits until a busy OSD would have answered.
constexpr std::chrono::seconds kWriteHedgeDelay{1};

}  // namespace

uint32_t compute_origin(std::string_view host) { return XXH3_64bits(host.data(), host.size()) >> 32; }

PrimaryHosts list_primary_hosts(const store::OsdPlacement& placement, store::PoolId pool) {
  std::set<std::string_view> names;
  for (uint32_t index = 0, pg_count = placement.count_pgs(pool); index < pg_count; ++index)
    names.insert(placement.find_primary_host(pool, store::compute_pg_range(index, pg_count).first));
  names.erase("");
  PrimaryHosts hosts;
  for (const std::string_view name : names) hosts.emplace_back(compute_origin(name), name);
  absl::c_sort(hosts);
  return hosts;
}

RunPlacement::RunPlacement(std::string_view host, std::shared_ptr<const store::OsdPlacement> placement,
                           const PrimaryHosts& hosts)
    : RunPlacement(host) {
  if (hosts.size() <= 1) return;
  placement_ = std::move(placement);
  const auto found = absl::c_find_if(hosts, [&](const auto& entry) { return entry.second == host; });
  // The next hosts by origin are mostly in the same row of the grid.
  const size_t first_index = found != hosts.end() ? found - hosts.begin() + 1 : origin_ % hosts.size();
  std::set<std::string_view> peers;
  for (size_t index = 0; index < kPeerCount; ++index)
    peers.insert(hosts[(first_index + index) % hosts.size()].second);
  for (const std::string& osd_host : placement_->osd_hosts) {
    peer_osds_.push_back(peers.contains(osd_host));
    preferred_osds_.push_back(found != hosts.end() ? osd_host == host : peer_osds_.back());
  }
}

std::optional<uint64_t> RunPlacement::find_object_id(
    const JobContext& context, const std::vector<bool>& osds,
    const std::vector<std::string_view>& excluded_hosts) const {
  const uint64_t first_id = context.runtime.generate_random();
  const std::optional<uint32_t> index = placement_->find_object_index(
      [&](uint32_t trial_index) { return get_run_object(context, first_id + trial_index); },
      [&](std::span<const int32_t> acting_osds) {
        return osds[acting_osds.front()] && absl::c_none_of(acting_osds, [&](int32_t osd) {
                 return absl::c_linear_search(excluded_hosts, placement_->osd_hosts[osd]);
               });
      });
  return index ? std::optional(first_id + *index) : std::nullopt;
}

uint64_t RunPlacement::choose_object_id(const JobContext& context) const {
  const std::optional<uint64_t> id = placement_ ? find_object_id(context, preferred_osds_, {}) : std::nullopt;
  return id ? *id : context.runtime.generate_random();
}

std::vector<uint64_t> RunPlacement::list_disjoint_ids(const JobContext& context, uint64_t first_id,
                                                      size_t count) const {
  std::vector<uint64_t> ids{first_id};
  std::vector<std::string_view> hosts;
  while (ids.size() < count) {
    for (const int32_t osd : placement_->find_acting_osds(get_run_object(context, ids.back())))
      hosts.emplace_back(placement_->osd_hosts[osd]);
    const std::optional<uint64_t> id = find_object_id(context, peer_osds_, hosts);
    if (!id) break;
    ids.push_back(*id);
  }
  return ids;
}

// One failed host blocks only one of three disjoint ids, so the third stands in for the object or for its
// copy.
std::vector<ObjectLocation> RunPlacement::write_objects(const JobContext& context,
                                                        std::vector<Object> objects) const {
  std::vector<ObjectLocation> locations(objects.size());
  std::vector<store::WriteRequest> unhedged_requests;
  std::vector<HedgedData> writes;
  std::vector<std::pair<uint64_t*, std::vector<uint64_t>>>
      choices;  // By write: the result, and its candidates.
  const auto add_write = [&](uint64_t& written_id, std::vector<uint64_t> ids, std::string data) {
    writes.push_back({.data = std::move(data)});
    for (const uint64_t id : ids) writes.back().alternatives.push_back(get_run_object(context, id));
    choices.emplace_back(&written_id, std::move(ids));
  };
  for (size_t index = 0; index < objects.size(); ++index) {
    Object& object = objects[index];
    if (!placement_ || object.data.size() > kRunObjectBytes) {
      locations[index].object_id = object.id;
      append_run_writes(unhedged_requests, context, object.id, 0, std::move(object.data));
      continue;
    }
    std::vector<uint64_t> ids = list_disjoint_ids(context, object.id, object.needs_copy ? 3 : 2);
    if (ids.size() == 3) {
      add_write(locations[index].copy_id, {ids[1], ids[2]}, object.data);
      ids.erase(ids.begin() + 1);
    }
    add_write(locations[index].object_id, std::move(ids), std::move(object.data));
  }
  if (!unhedged_requests.empty()) context.store.write_batch(unhedged_requests);
  if (writes.empty()) return locations;
  const std::vector<size_t> indexes =
      write_hedged_data(context.store, std::move(writes), {.delay = kWriteHedgeDelay});
  for (size_t index = 0; index < choices.size(); ++index)
    *choices[index].first = choices[index].second[indexes[index]];
  return locations;
}

}  // namespace nsrebuild::engine
