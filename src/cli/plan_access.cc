#include "cli/plan_access.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <filesystem>

#include "base/text.h"
#include "cli/verdict.h"
#include "job/job_owner.h"
#include "recovery/inherited_evidence.h"
#include "report/audit_log.h"
#include "report/path_lookup.h"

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

std::optional<cephfs::InodeNumber> find_repaired_inode(const CommittedPlan& plan, const std::string& path) {
  return report::find_path_inode(*plan.datasets, plan.job.get_backend().store,
                                 plan.job.get_parameters().settings.metadata_pool, path,
                                 report::TreeVersion::kRepaired);
}

bool is_known_path(const CommittedPlan& plan, const std::string& path) {
  for (const report::TreeVersion version : {report::TreeVersion::kRepaired, report::TreeVersion::kDamaged}) {
    if (report::find_path_inode(*plan.datasets, plan.job.get_backend().store,
                                plan.job.get_parameters().settings.metadata_pool, path, version))
      return true;
  }
  bool has_finding = false;
  report::for_each_audit_record(*plan.datasets, {.path = path}, [&](const auto&) { has_finding = true; });
  return has_finding;
}

std::string resolve_path_argument(const CommittedPlan& plan, const std::string& text) {
  const std::string path = normalize_path_argument(text);
  const std::string unescaped = report::unescape_name(path);
  return unescaped != path && escape_name(unescaped) == path && !is_known_path(plan, path) ? unescaped : path;
}

std::vector<job::RecoveryJob> list_earlier_jobs_with_losses(const CommittedPlan& plan) {
  std::vector<job::RecoveryJob> jobs;
  if (plan.job.get_number() == 1) return jobs;
  try {
    const std::vector<job::RecoveryJob> replaced = recovery::list_required_predecessors(plan.job);
    const uint64_t end_number = (replaced.empty() ? plan.job : replaced.back()).get_number();
    for (const job::RecoveryJob& job :
         job::RecoveryJob::list_jobs(plan.job.get_backend(), plan.job.get_counter())) {
      if (job.get_number() >= end_number || !job.get_control_object().read_control().has_writes()) continue;
      const std::optional<plan::PlanSummary> summary = job.read_plan_summary();
      if (summary && std::ranges::any_of(count_damage_findings(*summary), [](const auto& entry) {
            return audit::get_finding_info(entry.first).severity != audit::Severity::kRepaired;
          }))
        jobs.push_back(job);
    }
  } catch (const Error& error) {
    spdlog::warn("cannot tell what the earlier jobs have lost: {}", error.what());
  }
  return jobs;
}

}  // namespace nsrebuild::cli
