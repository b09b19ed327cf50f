#include "lab/simulation/sequence/mds_map.h"

#include <spdlog/spdlog.h>

namespace nsrebuild::lab {
namespace {

void keep_only_failed_root_rank(store::FilesystemInfo& filesystem) {
  filesystem.in_ranks = filesystem.failed_ranks = {0};
  filesystem.stopped_ranks.erase(0);
  filesystem.max_mds = 1;
  filesystem.joinable = false;
}

}  // namespace

store::FilesystemInfo get_mds_map(Site& site) { return site.get_cluster().get_filesystem(kFilesystemName); }

void update_mds_map(Site& site, const std::function<void(store::FilesystemInfo&)>& update) {
  site.get_cluster().update_state([&](MemoryClusterState& state) { update(state.filesystems.front()); });
}

void recreate_mds_map(Site& site) {
  spdlog::info("the MDS map is recreated");
  site.count_event("MDS map recreated");
  update_mds_map(site, [](store::FilesystemInfo& filesystem) {
    ++filesystem.id;
    filesystem.damaged_ranks = filesystem.stopped_ranks = {};
    keep_only_failed_root_rank(filesystem);
  });
}

void stop_mds_cleanly(Site& site) {
  spdlog::info("the MDS stops cleanly");
  site.count_event("MDS stopped cleanly");
  update_mds_map(site, [](store::FilesystemInfo& filesystem) {
    filesystem.stopped_ranks.merge(filesystem.in_ranks);
    filesystem.damaged_ranks.clear();
    filesystem.up_ranks.clear();
    keep_only_failed_root_rank(filesystem);
    // The reset clears last_failure_osd_epoch, so the id comes from the epoch of the stop.
    filesystem.last_failure_id = store::kMdsEpochFailureIdBase + ++filesystem.epoch;
  });
}

}  // namespace nsrebuild::lab
