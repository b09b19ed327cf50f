#include "planner/plan_overlay.h"

namespace nsrebuild::planner {
namespace {

// Returns the key of the changes to `object_name` in kObjectChangesDataset.
uint64_t get_change_key(std::string_view object_name) {
  if (const auto inode = cephfs::parse_base_inode_object_name(object_name)) {
    return evidence::get_object_key(*inode, 0);
  }
  const cephfs::ObjectId id = cephfs::parse_object_name(object_name).value_or(cephfs::ObjectId{});
  return evidence::get_object_key(id.inode, id.index);
}

void set_entry(std::map<std::string, std::string>& entries, const std::string& key,
               const std::optional<std::string>& value) {
  if (value) {
    entries[key] = *value;
  } else {
    entries.erase(key);
  }
}

}  // namespace

void PlanOverlay::list_objects(store::PoolId /*pool*/, store::HashRange /*range*/,
                               const std::function<bool(store::ListPage&)>& /*consume*/) {
  throw Error("PlanOverlay cannot list objects");
}

std::vector<store::ReadResult> PlanOverlay::read_batch(std::span<const store::ReadRequest> requests) {
  std::vector<store::ReadResult> results = reader_.read_batch(requests);
  for (size_t index = 0; index < requests.size(); ++index) {
    const store::ReadRequest& request = requests[index];
    store::ReadResult& result = results[index];
    const std::string last_key = result.has_more_omap ? result.omap.back().first : "";
    const uint64_t key = get_change_key(request.object.name);
    changes_->lookup_records({&key, 1}, [&](uint64_t, const plan::ObjectChange& change) {
      if (change.object == request.object) overlay_change(change, request, result);
    });
    // The stored keys after the page are unknown.
    if (result.has_more_omap) std::erase_if(result.omap, [&](auto& entry) { return entry.first > last_key; });
  }
  return results;
}

void PlanOverlay::overlay_change(const plan::ObjectChange& change, const store::ReadRequest& request,
                                 store::ReadResult& result) const {
  result.exists =
      side_ == &plan::ValueChange::planned ? !change.removes_object : change.prior_version.has_value();
  if (request.data && change.data) result.data = ((*change.data).*side_).value_or("");
  if (request.omap_header && change.omap_header) {
    result.omap_header = ((*change.omap_header).*side_).value_or("");
  }
  for (const auto& [name, value] : change.xattrs) {
    if (request.xattrs) set_entry(result.xattrs, name, value.*side_);
  }
  std::map<std::string, std::string> omap(result.omap.begin(), result.omap.end());
  for (const auto& [key, value] : change.omap) {
    if (request.omap_range && key > request.omap_range->start_after) set_entry(omap, key, value.*side_);
  }
  for (const std::string& key : request.omap_keys) {
    if (const auto found = change.omap.find(key); found != change.omap.end())
      set_entry(omap, key, found->second.*side_);
  }
  result.omap.assign(omap.begin(), omap.end());
}

}  // namespace nsrebuild::planner
