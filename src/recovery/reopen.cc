#include "recovery/reopen.h"

#include <fmt/format.h>

#include "admin/former_clients.h"
#include "admin/preconditions.h"
#include "engine/concurrency.h"
#include "job/staleness.h"
#include "job/writer_registry.h"
#include "mount/settlement.h"
#include "publish/log_reset.h"
#include "publish/mds_interlock.h"
#include "publish/mount_lease.h"
#include "publish/object_stage.h"
#include "publish/publish.h"
#include "publish/replay_block.h"
#include "recovery/job_preconditions.h"
#include "recovery/lost_job_objects.h"
#include "recovery/outside_writes.h"
#include "recovery/rank_registration.h"
#include "recovery/read_only_rank.h"
#include "recovery/replica_comparison.h"
#include "recovery/stopped_rank.h"
#include "recovery/system_objects.h"

namespace nsrebuild::recovery {
namespace {

using job::Phase;

constexpr char kPhase[] = "reopen";
constexpr std::chrono::milliseconds kRankPollInterval{50};
// Rank 0 is then taken as damaged, although has_failed_read_only_start.
constexpr int kMaxReleaseCount = 20;

// Each monitor command waits for a Paxos round of up to a second. Concurrent commands share a round.
void release_ranks(engine::Coordinator& coordinator, const job::Backend& backend,
                   const store::FilesystemInfo& filesystem) {
  std::vector<std::function<void()>> commands;
  for (const store::Rank rank : filesystem.damaged_ranks) {
    commands.emplace_back([&, rank] { backend.cluster.mark_rank_repaired(filesystem.name, rank); });
  }
  if (!filesystem.joinable || filesystem.max_mds == 0)
    commands.emplace_back([&] { backend.cluster.set_joinable(filesystem.name, true); });
  coordinator.confirm_lease();
  engine::run_concurrently(backend.runtime, commands);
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
                     lacks_daemons ? admin::describe_missing_daemons(filesystem) : "");
}

// The phase is read after the pointer's version, because a later job stores the pointer before it writes.
void finish_state_pointer(const job::RecoveryJob& job, const job::ControlObject& control) {
  const job::JobSeries& series = job.get_counter().get_series();
  while (true) {
    const job::StatePointer pointer(job.get_backend(), job.get_parameters().settings.metadata_pool);
    control.require_phase(Phase::kActivating, Phase::kFinished);
    if (pointer.get_series() != series || pointer.is_finished() || !job.is_newest() ||
        pointer.store_series(series, true))
      return;
  }
}

}  // namespace

void finish_repair(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                   engine::Branch* statistics_branch, bool stays_offline) {
  const job::ControlObject control(coordinator.get_store(), job.get_location());
  require_preconditions(job, Action::kWrite);
  // An OSD may have failed or returned during the publication, and the journals are still evidence.
  require_equal_replicas(coordinator, job);
  require_no_outside_write(coordinator, job, ComparisonScope::kPeeredMetadataPgs);
  if (statistics_branch != nullptr) statistics_branch->join();
  job::disable_joinable(coordinator, job);
  control.advance_phase(Phase::kPublishing, Phase::kReopening);
  publish::revoke_mount_lease(job);
  const job::FilesystemWriter writer = job::make_driver_writer(coordinator, job, Phase::kReopening);
  publish::hold_mds_interlock(writer);
  const bool has_written_versions = publish::complete_planned_writes(coordinator, job);
  // With a reset journal and the old inode table, an MDS would allocate numbers that are in use.
  publish::run_object_stage(coordinator, "write_tables", kPhase,
                            {.dataset = std::string(publish::kSystemChangesDataset),
                             .required_phase = Phase::kReopening,
                             .scope = publish::ObjectScope::kTables});
  publish::record_log_reset(coordinator, job, kPhase);
  // The journals are evidence until the tree is complete, so they are reset last.
  publish::run_object_stage(
      coordinator, "write_system_objects", kPhase,
      {.dataset = std::string(publish::kSystemChangesDataset), .required_phase = Phase::kReopening});
  publish::unblock_journal_replay(writer);
  mount::finalize_mount_writes(writer, job::require_not_stale(job));
  update_root_journal(coordinator, writer);
  publish::reset_session_maps(writer);
  if (stays_offline) record_repaired_pools(coordinator, job, has_written_versions);
  job::disable_joinable(coordinator, job);
  control.advance_phase(Phase::kReopening, Phase::kRepaired);
}

void activate_ranks(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  const job::ControlObject control(coordinator.get_store(), job.get_location());
  const job::Backend& backend = job.get_backend();
  require_no_outside_write(coordinator, job, ComparisonScope::kPeeredMetadataPgs);
  require_preconditions(job, Action::kStartMds);
  control.update_control([](job::Control& current) {
    job::require_phase(current, Phase::kRepaired, Phase::kActivating);
    current.phase = Phase::kActivating;
    current.has_reopened = true;
  });
  const job::FilesystemWriter writer(job, [&](const job::Control& current) {
    coordinator.confirm_lease();
    job::require_phase(current, Phase::kActivating, Phase::kActivating);
  });
  job::blocklist_registered_writers(job, job.get_number(), job::WriterSelection::kCreating);
  fail_stopped_root_rank(coordinator, writer);
  publish::release_mds_interlock(writer);
  RankRegistration registration(coordinator, job);
  registration.limit_max_mds();
  bool is_manager_restarting = false;
  // Its command shares a Paxos round with those of release_ranks.
  const auto manager_restart = coordinator.start_branch(
      [&](engine::Coordinator&) { is_manager_restarting = admin::restart_outdated_manager(job); });
  int release_count = 0;
  for (bool has_deleted_datasets = false;;) {
    const store::FilesystemInfo filesystem = require_preconditions(
        job, release_count < kMaxReleaseCount ? Action::kAwaitFirstStart : Action::kAwaitMds);
    // Comparisons and successors read them until an MDS has run. Its start takes seconds, which hides this
    // step.
    if (!filesystem.up_ranks.empty() && !std::exchange(has_deleted_datasets, true))
      coordinator.delete_unsealed_datasets();
    if (filesystem.are_all_ranks_active()) break;
    if (!filesystem.joinable || !filesystem.damaged_ranks.empty() || filesystem.max_mds == 0) {
      release_ranks(coordinator, backend, filesystem);
      ++release_count;
    } else {
      coordinator.wait_with_reason(describe_inactive_ranks(filesystem), kRankPollInterval);
    }
  }
  registration.register_ranks();
  make_root_rank_writable(coordinator, job);
  manager_restart->join();
  if (is_manager_restarting) admin::wait_for_manager(coordinator, job);
  finish_state_pointer(job, control);
  record_finished_repair(coordinator);
  control.advance_phase(Phase::kActivating, Phase::kFinished);
  registration.require_no_allocation();
}

void suspend_activation(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  require_preconditions(job, Action::kStayOffline);
  job::disable_joinable(coordinator, job);
  publish::hold_mds_interlock(job::make_driver_writer(coordinator, job, Phase::kActivating));
}

}  // namespace nsrebuild::recovery
