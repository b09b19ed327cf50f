// Chooses the OSDs of the objects that hold runs, through their names.
#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "engine/job_context.h"

namespace nsrebuild::engine {

// A number that stands for a host in RunInfo, and that orders the hosts in HostGrid.
uint32_t compute_origin(std::string_view host);

inline store::ObjectId get_run_object(const JobContext& context, uint64_t object_id) {
  return context.get_object_id("run", object_id);
}

// The hosts that have a primary of the state pool, with their origins, in the order of those.
using PrimaryHosts = std::vector<std::pair<uint32_t, std::string>>;
PrimaryHosts list_primary_hosts(const store::OsdPlacement& placement, store::PoolId pool);

// Where a written object is.
struct ObjectLocation {
  uint64_t object_id = 0;
  uint64_t copy_id = 0;  // Of a second object with the same data, on other hosts. 0 if there is none.
};

// The OSDs of the state pool to which one host writes. A preference only: the placement may be outdated.
class RunPlacement {
 public:
  // Any OSD, and no copies.
  RunPlacement() = default;
  explicit RunPlacement(std::string_view host) : origin_(compute_origin(host)) {}
  // The OSDs of `host`, and those of a few fixed peers if it has none, or for copies.
  RunPlacement(std::string_view host, std::shared_ptr<const store::OsdPlacement> placement,
               const PrimaryHosts& hosts);

  uint32_t get_origin() const { return origin_; }
  // Returns a random id for get_run_object.
  uint64_t choose_object_id(const JobContext& context) const;

  struct Object {
    uint64_t id = 0;  // From choose_object_id.
    std::string data;
    bool needs_copy = false;
  };
  // Writes an object or its copy under another id if its OSDs do not answer. The result is in the order of
  // `objects`.
  std::vector<ObjectLocation> write_objects(const JobContext& context, std::vector<Object> objects) const;

 private:
  // Returns the id of an object whose primary is one of `osds`, and that has no OSD on `excluded_hosts`.
  std::optional<uint64_t> find_object_id(const JobContext& context, const std::vector<bool>& osds,
                                         const std::vector<std::string_view>& excluded_hosts) const;
  // Returns `first_id`, and then up to `count` - 1 ids on peers, such that no host has two of the objects.
  std::vector<uint64_t> list_disjoint_ids(const JobContext& context, uint64_t first_id, size_t count) const;

  uint32_t origin_ = 0;
  std::shared_ptr<const store::OsdPlacement> placement_;  // Null for any OSD.
  std::vector<bool> preferred_osds_;                      // Both by OSD id.
  std::vector<bool> peer_osds_;
};

}  // namespace nsrebuild::engine
