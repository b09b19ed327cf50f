// Shares the workers' threads among the running stages, and exchanges their reports and assignments.
#pragma once

#include <list>

#include "engine/scheduling/stage_scheduler.h"
#include "engine/scheduling/worker_channel.h"

namespace nsrebuild::engine {

// Not thread-safe.
class Scheduler {
 public:
  Scheduler(Runtime& runtime, WorkerChannel& channel, WorkerId own_worker_id)
      : runtime_(runtime), channel_(channel), own_worker_id_(own_worker_id) {}

  void set_placement(std::string encoded) { placement_ = std::make_shared<std::string>(std::move(encoded)); }
  // `accept_commit` must apply the commit to `stage`.
  StageScheduler& add_stage(const Stage& stage, StageLaunch launch,
                            std::function<void(Commit)> accept_commit);
  // Cancels the stage's remaining attempts.
  void remove_stage(const StageScheduler& stage);
  // Handles new reports and sends new assignments.
  void run_round();
  void describe_exclusions(Progress& progress) const;
  const HostNames& get_slow_hosts() const { return table_.speeds.get_slow_hosts(); }

 private:
  void handle_report(Report& report, Duration now);
  void expire_inherited_attempts();
  void require_usable_worker();
  void probe_silent_workers(Duration now);
  void ping_last_workers(Duration now);
  std::vector<StageScheduler*> list_stages_by_priority();
  bool has_working_agent(Duration now) const;
  void update_device_hosts(Duration now);
  std::vector<WorkerState*> list_idle_threads(WorkerId preferred_worker, Duration now);
  void balance_attempts(std::span<StageScheduler* const> stages, Duration now);
  uint64_t count_unacknowledged_bytes(Duration now) const;
  void send_assignments();

  Runtime& runtime_;
  WorkerChannel& channel_;
  const WorkerId own_worker_id_;
  WorkerTable table_;
  std::shared_ptr<const std::string> placement_;
  std::list<StageScheduler> stages_;
  Duration next_balance_time_{};
  std::optional<Duration> first_stage_time_;
};

}  // namespace nsrebuild::engine
