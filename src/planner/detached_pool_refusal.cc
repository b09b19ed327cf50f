#include "planner/detached_pool_refusal.h"

#include <fmt/format.h>

#include "planner/stages.h"

namespace nsrebuild::planner {

void require_no_detached_pool(const engine::StageResult& resolved, const evidence::Settings& settings,
                              const PoolOwners& pool_owners) {
  std::string message;
  for (const auto& [pool, name] : settings.detached_pools) {
    const uint64_t file_count = get_count(resolved.counters, get_detached_pool_counter({pool, false}));
    const uint64_t inode_count =
        file_count + get_count(resolved.counters, get_detached_pool_counter({pool, true}));
    if (const auto owner = pool_owners.find(pool); owner != pool_owners.end()) {
      // Only a lost journal may have had the files of a directory.
      if ((owner->second.may_be_former_name ? inode_count : file_count) == 0) continue;
      message += fmt::format(
          "{0} use pool '{1}', which the MDS map lacks and which belongs to filesystem '{2}': add it only if "
          "it holds no file of another filesystem, as when '{2}' is a former name of '{3}', and otherwise "
          "see \"After a lost monitor store\" in the runbook; ",
          file_count > 0 ? fmt::format("{} files", file_count) : fmt::format("{} directories", inode_count),
          name, owner->second.filesystem_name, settings.filesystem_name);
      continue;
    }
    if (inode_count == 0) continue;
    message += fmt::format(
        "{0} inodes use pool '{1}', which the MDS map lacks: run `ceph osd pool application rm {1} cephfs "
        "data` and `ceph fs add_data_pool {2} {1}`; ",
        inode_count, name, settings.filesystem_name);
  }
  if (!message.empty()) throw Error(message + "then repeat this command", ExitCode::kRefused);
}

}  // namespace nsrebuild::planner
