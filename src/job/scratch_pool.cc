#include "job/scratch_pool.h"

namespace nsrebuild::job {

std::string get_scratch_pool_name(const std::string& filesystem_name) {
  return "nsrebuild." + filesystem_name + ".scratch";
}

std::optional<store::PoolId> find_scratch_pool(store::Cluster& cluster, const std::string& filesystem_name) {
  const std::optional<store::PoolInfo> pool = cluster.find_pool(get_scratch_pool_name(filesystem_name));
  if (!pool || pool->erasure_coded || pool->applications.size() != 1 ||
      !pool->applications.contains(store::kPoolApplication))
    return std::nullopt;
  return pool->id;
}

}  // namespace nsrebuild::job
