#include "cli/plan_access.h"

#include <fmt/format.h>

#include <filesystem>

#include "base/text.h"
#include "job/job_owner.h"
#include "report/audit_log.h"

namespace nsrebuild::cli {

CommittedPlan::CommittedPlan(const CommonOptions& options)
    : connection(options), job(job::open_own_job(connection.get_backend(), options.selector)) {
  if (!job.read_plan_summary()) {
    throw Error(
        fmt::format("job {} has no plan yet; `nsrebuild status` shows its progress", job.get_number()),
        ExitCode::kRefused);
  }
  datasets = job.get_engine_job().open_datasets();
}

std::map<int64_t, std::string> read_pool_names(const CommittedPlan& plan) {
  std::map<int64_t, std::string> names;
  for (const store::PoolInfo& pool : plan.job.get_backend().cluster.list_pools()) names[pool.id] = pool.name;
  return names;
}

cephfs::InodeNumber parse_inode_argument(const std::string& text) {
  if (const auto inode = report::parse_inode(text)) return *inode;
  throw Error(fmt::format("'{}' is not an inode number (0x and hex digits, or decimal)", escape_name(text)),
              ExitCode::kUsage);
}

std::string normalize_path_argument(const std::string& path) {
  std::string normal = std::filesystem::path("/./" + path).lexically_normal();
  if (normal.size() > 1 && normal.back() == '/') normal.pop_back();
  return normal;
}

}  // namespace nsrebuild::cli
