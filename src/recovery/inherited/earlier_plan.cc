#include "recovery/inherited/earlier_plan.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "planner/dirfrag_reader.h"
#include "publish/object_lock.h"
#include "publish/write_intent.h"

namespace nsrebuild::recovery {

const std::vector<publish::Subtree>& EarlierPlan::get_write_intents() {
  if (!write_intents_) write_intents_ = publish::read_write_intents(job_.get_store(), get_location());
  return *write_intents_;
}

bool EarlierPlan::may_have_written(cephfs::DirfragId dirfrag) {
  if (std::ranges::count(get_write_intents(), "/", &publish::Subtree::path) > 0) return true;
  std::string path = "/";
  const uint64_t key = evidence::get_inode_key(dirfrag.inode);
  read_records(plan::kPlannedDirectoriesDataset, {key, key},
               [&](const auto& directory) { path = directory.path; });
  if (publish::has_write_intent(get_write_intents(), path)) return true;
  const plan::ObjectChange change{
      .object = planner::get_dirfrag_object(job_.get_parameters().settings.metadata_pool, dirfrag)};
  return publish::read_object_claims(job_.get_store(), get_location(), std::array{&change}).front();
}

bool EarlierPlan::read_entries(std::string_view dataset, engine::KeyRange range,
                               const std::function<void(uint64_t, std::string_view)>& consume) {
  try {
    if (!datasets_) {
      const auto earlier =
          job::RecoveryJob::find_by_number(job_.get_backend(), job_.get_counter(), job_number_);
      if (!earlier) return false;
      datasets_ = earlier->get_engine_job().open_datasets();
    }
    for (auto cursor = datasets_->open_cursor(dataset, range); cursor->is_valid(); cursor->advance())
      consume(cursor->get_key(), cursor->get_payload());
    return true;
  } catch (const store::StoreError&) {
    throw;
  } catch (const Error& error) {
    if (!std::exchange(is_damaged_, true))
      spdlog::warn("part of the plan of job {} is unreadable: {}", job_number_, error.what());
    return false;
  }
}

std::vector<engine::KeyRange> list_task_ranges() {
  constexpr uint64_t kKeysPerTask = uint64_t{1} << 58;
  std::vector<engine::KeyRange> ranges;
  for (uint64_t index = 0; index <= UINT64_MAX / kKeysPerTask; ++index)
    ranges.push_back({index * kKeysPerTask, index * kKeysPerTask + (kKeysPerTask - 1)});
  return ranges;
}

engine::TaskSpec make_predecessor_task(uint64_t job_number, std::string parameters) {
  return {std::move(parameters), {0, 0}, "", fmt::format("job {}", job_number)};
}

void add_range_tasks(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks) {
  for (const engine::KeyRange range : list_task_ranges())
    tasks.push_back(make_predecessor_task(job.get_number(), serialize(RangeTask{job.get_number(), range})));
}

bool has_planned_finding(const job::RecoveryJob& job, audit::Finding finding) {
  const std::optional<plan::PlanSummary> summary = job.read_plan_summary();
  return summary && summary->finding_counts.contains(finding);
}

}  // namespace nsrebuild::recovery
