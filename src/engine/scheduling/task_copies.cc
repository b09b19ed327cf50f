#include "engine/scheduling/task_copies.h"

#include "store/osd_placement.h"

namespace nsrebuild::engine {

StageOsds list_stage_osds(const std::vector<TaskSpec>& tasks,
                          const std::function<TaskOsds(const TaskSpec&)>& get_task_osd,
                          const store::OsdPlacement& placement) {
  StageOsds osds;
  for (int32_t osd = 0; osd < std::ssize(placement.osd_hosts); ++osd) {
    if (!placement.osd_hosts[osd].empty()) osds.hosts[osd] = placement.osd_hosts[osd];
  }
  // The tasks may be newer than `placement`.
  osds.by_task.reserve(tasks.size());
  for (const TaskSpec& task : tasks)
    osds.hosts[osds.by_task.emplace_back(get_task_osd(task)).primary] = task.preferred_host;
  return osds;
}

TaskCopies::List TaskCopies::list_copies(uint32_t task_index) const {
  List copies;
  if (osds_.by_task.empty()) return copies;
  const std::string& primary_host = tasks_[task_index].preferred_host;
  if (device_hosts_.contains(primary_host)) {
    copies.push_back({primary_host, osds_.by_task[task_index].primary});
    if (!slow_hosts_.contains(primary_host)) return copies;
  }
  for (const int32_t osd : osds_.by_task[task_index].replicas) {
    const auto host = osds_.hosts.find(osd);
    if (host != osds_.hosts.end() && host->second != primary_host && device_hosts_.contains(host->second))
      copies.push_back({host->second, osd});
  }
  return copies;
}

}  // namespace nsrebuild::engine
