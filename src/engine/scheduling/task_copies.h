// Which hosts may read the input of a task from their devices. See journal/replica-scan.md.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include "engine/scheduling/host_load.h"
#include "engine/stage.h"

namespace nsrebuild::engine {

// Empty unless the stage has StageSpec::get_task_osd.
struct StageOsds {
  std::vector<TaskOsds> by_task;
  absl::flat_hash_map<int32_t, std::string> hosts;  // By OSD. It may lack an OSD that is no PG's primary.
};

StageOsds list_stage_osds(const std::vector<TaskSpec>& tasks,
                          const std::function<TaskOsds(const TaskSpec&)>& get_task_osd,
                          const store::OsdPlacement& placement);

class TaskCopies {
 public:
  struct Copy {
    std::string_view host;
    int32_t osd = -1;
  };
  using List = absl::InlinedVector<Copy, 3>;

  // The arguments must outlive this object.
  TaskCopies(const std::vector<TaskSpec>& tasks, const StageOsds& osds, const DeviceHosts& device_hosts)
      : tasks_(tasks), osds_(osds), device_hosts_(device_hosts) {}

  // Returns the copies on hosts with a device reader: only the primary's, unless its host has none or is
  // slow.
  List list_copies(uint32_t task_index) const;
  void mark_slow(std::string_view host) { slow_hosts_.emplace(host); }
  bool is_slow(std::string_view host) const { return slow_hosts_.contains(std::string(host)); }

 private:
  const std::vector<TaskSpec>& tasks_;
  const StageOsds& osds_;
  const DeviceHosts& device_hosts_;
  absl::flat_hash_set<std::string> slow_hosts_;
};

}  // namespace nsrebuild::engine
