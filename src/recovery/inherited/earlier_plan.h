// Reads the datasets of a replaced job, as far as they are readable.
#pragma once

#include <functional>

#include "job/recovery_job.h"
#include "publish/selection.h"

namespace nsrebuild::recovery {

class EarlierPlan {
 public:
  EarlierPlan(const job::RecoveryJob& job, uint64_t job_number) : job_(job), job_number_(job_number) {}

  engine::JobLocation get_location() const { return job_.get_counter().get_job_location(job_number_); }
  const std::vector<publish::Subtree>& get_write_intents();
  // Whether a publisher or a mount may have applied the planned change to `dirfrag`.
  bool may_have_written(cephfs::DirfragId dirfrag);

  // Calls `consume` for each readable record in `range`. Damage to its plan is a reason for replacing a job.
  template <class Record, class Consumer>
  void read_records(Dataset<Record> dataset, engine::KeyRange range, Consumer consume) {
    read_payloads(dataset, range, [&](std::string_view payload) { consume(deserialize<Record>(payload)); });
  }

  // Returns whether all of `range` was readable.
  bool read_payloads(std::string_view dataset, engine::KeyRange range,
                     const std::function<void(std::string_view)>& consume) {
    return read_entries(dataset, range, [&](uint64_t, std::string_view payload) { consume(payload); });
  }

  // Like read_payloads, but `consume` also receives the key.
  bool read_entries(std::string_view dataset, engine::KeyRange range,
                    const std::function<void(uint64_t, std::string_view)>& consume);

  // Whether a read has met an unreadable part.
  bool is_damaged() const { return is_damaged_; }

 private:
  const job::RecoveryJob& job_;
  uint64_t job_number_;
  std::unique_ptr<engine::DatasetReader> datasets_;
  std::optional<std::vector<publish::Subtree>> write_intents_;
  bool is_damaged_ = false;
};

// Returns ranges that cover all keys, one for each task that reads a whole dataset of an EarlierPlan.
std::vector<engine::KeyRange> list_task_ranges();

engine::TaskSpec make_predecessor_task(uint64_t job_number, std::string parameters);

struct RangeTask {
  uint64_t job_number = 0;
  engine::KeyRange range;
  NSREBUILD_FIELDS(job_number, range)
};
// Adds a task with a RangeTask of `job` for each of list_task_ranges.
void add_range_tasks(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks);

bool has_planned_finding(const job::RecoveryJob& job, audit::Finding finding);

}  // namespace nsrebuild::recovery
