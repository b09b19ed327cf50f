#include "recovery/reopen.h"

#include <fmt/format.h>

#include "job/fence_check.h"
#include "mount/settlement.h"
#include "publish/mds_interlock.h"
#include "publish/mount_lease.h"
#include "publish/object_stage.h"
#include "recovery/concurrency.h"
#include "recovery/fence.h"
#include "recovery/log_reset.h"
#include "recovery/outside_writes.h"
#include "recovery/rank_registration.h"
#include "recovery/system_objects.h"

namespace nsrebuild::recovery {
namespace {

using job::Phase;

constexpr char kPhase[] = "reopen";
constexpr std::chrono::milliseconds kRankPollInterval{50};

// Each monitor command waits for a Paxos round of up to a second. Concurrent commands share a round.
void release_ranks(engine::Coordinator& coordinator, const job::Backend& backend,
                   const store::FilesystemInfo& filesystem) {
  std::vector<std::function<void()>> commands;
  for (const store::Rank rank : filesystem.damaged_ranks) {
    commands.emplace_back([&, rank] { backend.cluster.mark_rank_repaired(filesystem.name, rank); });
  }
  if (!filesystem.joinable)
    commands.emplace_back([&] { backend.cluster.set_joinable(filesystem.name, true); });
  coordinator.confirm_lease();
  run_concurrently(backend.runtime, commands);
}

std::string describe_inactive_ranks(const store::FilesystemInfo& filesystem) {
  std::vector<std::string> states;
  for (const store::Rank rank : filesystem.in_ranks) {
    const auto holder = filesystem.up_ranks.find(rank);
    if (holder == filesystem.up_ranks.end()) {
      states.push_back(fmt::format("rank {} has no daemon", rank));
    } else if (holder->second.state != "up:active") {
      states.push_back(fmt::format("rank {} is {}", rank, holder->second.state));
    }
  }
  const bool lacks_daemons = !filesystem.failed_ranks.empty() && filesystem.standby_count == 0;
  return fmt::format("MDS ranks to become active: {}{}", fmt::join(states, ", "),
                     lacks_daemons ? "; start more MDS daemons" : "");
}

// A rank that is damaged or a filesystem that is not joinable is this job's to release only while no MDS has
// stopped. Afterwards it is a new failure, or the operator's `ceph fs fail`.
void throw_if_failed_again(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  if (filesystem.last_failure_id == job.get_parameters().last_failure_id) return;
  if (!filesystem.damaged_ranks.empty()) {
    throw Error(fmt::format("an MDS marked rank {} damaged after the repair; its log names the cause",
                            *filesystem.damaged_ranks.begin()));
  }
  if (!filesystem.joinable)
    throw Error("the filesystem was stopped again before all of its ranks were active");
}

}  // namespace

void finish_repair(engine::Coordinator& coordinator, const job::RecoveryJob& job, bool stays_offline) {
  const job::ControlObject control(coordinator.get_store(), job.get_location());
  job::enforce_fence(coordinator, job);
  control.advance_phase(Phase::kPublishing, Phase::kReopening);
  publish::revoke_mount_lease(control, job.get_backend().cluster);
  publish::run_object_stage(coordinator, "write_statistics", kPhase,
                            {.dataset = std::string(planner::kObjectChangesDataset),
                             .required_phase = Phase::kReopening,
                             .scope = publish::ObjectScope::kStatistics});
  // With a reset journal and the old inode table, an MDS would allocate numbers that are in use.
  publish::run_object_stage(coordinator, "write_tables", kPhase,
                            {.dataset = std::string(publish::kSystemChangesDataset),
                             .required_phase = Phase::kReopening,
                             .scope = publish::ObjectScope::kTables});
  record_log_reset(coordinator, job, kPhase);
  // The journals are evidence until the tree is complete, so they are reset last.
  publish::run_object_stage(
      coordinator, "write_system_objects", kPhase,
      {.dataset = std::string(publish::kSystemChangesDataset), .required_phase = Phase::kReopening});
  const job::FilesystemWriter writer(job, [&](const job::Control& current) {
    coordinator.confirm_lease();
    job::require_phase(current, Phase::kReopening, Phase::kReopening);
    job::require_not_stale(job);
  });
  mount::settle_mount_writes(writer, job::require_not_stale(job));
  update_root_journal(coordinator, writer);
  if (control.read_control().has_client_writes) publish::clear_mds_interlock(writer);
  if (stays_offline) record_repaired_pools(coordinator, job);
  job::enforce_fence(coordinator, job);
  control.advance_phase(Phase::kReopening, Phase::kRepaired);
}

void activate_ranks(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  const job::ControlObject control(coordinator.get_store(), job.get_location());
  const job::Backend& backend = job.get_backend();
  control.advance_phase(Phase::kRepaired, Phase::kActivating);
  RankRegistration registration(coordinator, job, [&] {
    store::FilesystemInfo filesystem = backend.cluster.get_filesystem(job.get_parameters().filesystem_name);
    throw_if_failed_again(job, filesystem);
    return filesystem;
  });
  registration.limit_max_mds();
  const bool is_manager_restarting = restart_outdated_manager(job);
  for (bool is_first_poll = true;; is_first_poll = false) {
    const store::FilesystemInfo filesystem =
        backend.cluster.get_filesystem(job.get_parameters().filesystem_name);
    if (filesystem.are_all_ranks_active()) break;
    throw_if_failed_again(job, filesystem);
    if (!filesystem.joinable || !filesystem.damaged_ranks.empty()) {
      release_ranks(coordinator, backend, filesystem);
    } else {
      coordinator.wait_with_reason(describe_inactive_ranks(filesystem), kRankPollInterval);
    }
    // The daemons need seconds to start, which hides this step.
    if (is_first_poll) coordinator.delete_unsealed_datasets();
  }
  registration.register_ranks();
  if (is_manager_restarting) wait_for_manager(coordinator, job);
  control.advance_phase(Phase::kActivating, Phase::kFinished);
  registration.require_no_allocation();
}

}  // namespace nsrebuild::recovery
