#include "recovery/reopen.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/former_clients.h"
#include "engine/concurrency.h"
#include "job/staleness.h"
#include "publish/mds_interlock.h"
#include "publish/object_stage.h"
#include "publish/publish.h"
#include "recovery/outside_writes.h"
#include "recovery/preconditions.h"
#include "recovery/rank_registration.h"
#include "recovery/read_only_rank.h"
#include "recovery/root_journal.h"
#include "transaction/finalization.h"
#include "transaction/mount_lease.h"

namespace nsrebuild::recovery {
namespace {

using job::Phase;

constexpr char kProgressLabel[] = "reopen";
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
  if (!filesystem.joinable)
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
                     lacks_daemons ? "; start more MDS daemons" : "");
}

}  // namespace

void finish_repair(engine::Coordinator& coordinator, const job::RecoveryJob& job, bool stays_offline) {
  const job::ControlObject control(coordinator.get_store(), job.get_location());
  require_preconditions(job, Action::kWrite);
  job::disable_joinable(coordinator, job);
  control.advance_phase(Phase::kPublishing, Phase::kReopening);
  transaction::revoke_mount_lease(job);
  publish::write_deferred_statistics(coordinator, job);
  // With a reset journal and the old inode table, an MDS would allocate numbers that are in use.
  publish::run_object_stage(coordinator, job, "write_tables", kProgressLabel,
                            {.dataset = std::string(plan::kSystemChangesDataset),
                             .required_phase = Phase::kReopening,
                             .scope = publish::ObjectScope::kTables});
  spdlog::debug("the tables are written");
  // The journals are evidence until the tree is complete, so they are reset last.
  publish::run_object_stage(coordinator, job, "write_system_objects", kProgressLabel,
                            {.dataset = std::string(plan::kSystemChangesDataset),
                             .required_phase = Phase::kReopening,
                             .scope = publish::ObjectScope::kLogs});
  const job::FilesystemWriter writer(job, [&](const job::Control& current) {
    coordinator.confirm_lease();
    job::require_phase(current, Phase::kReopening, Phase::kReopening);
    job::require_not_stale(job);
  });
  transaction::finalize_mount_writes(writer, job::require_not_stale(job));
  update_root_journal(coordinator, writer);
  if (control.read_control().has_client_writes || publish::has_mds_interlock(job))
    publish::clear_mds_interlock(writer);
  if (stays_offline) record_repaired_pools(coordinator, job);
  job::disable_joinable(coordinator, job);
  control.advance_phase(Phase::kReopening, Phase::kRepaired);
}

void activate_ranks(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  const job::ControlObject control(coordinator.get_store(), job.get_location());
  const job::Backend& backend = job.get_backend();
  require_preconditions(job, Action::kStartMds);
  control.advance_phase(Phase::kRepaired, Phase::kActivating);
  RankRegistration registration(coordinator, job);
  registration.limit_max_mds();
  const bool is_manager_restarting = admin::restart_outdated_manager(job);
  std::unique_ptr<engine::Branch> deletion;
  for (int release_count = 0;;) {
    const store::FilesystemInfo filesystem = require_preconditions(
        job, release_count < kMaxReleaseCount ? Action::kAwaitFirstStart : Action::kAwaitMds);
    if (filesystem.are_all_ranks_active()) break;
    if (!filesystem.joinable || !filesystem.damaged_ranks.empty()) {
      release_ranks(coordinator, backend, filesystem);
      ++release_count;
    } else {
      coordinator.wait_with_reason(describe_inactive_ranks(filesystem), kRankPollInterval);
    }
    // The daemons need seconds to start, which hides this step.
    if (!deletion)
      deletion =
          coordinator.start_branch([](engine::Coordinator& branch) { branch.delete_unsealed_datasets(); });
  }
  registration.register_ranks();
  make_root_rank_writable(coordinator, job);
  if (is_manager_restarting) admin::wait_for_manager(coordinator, job);
  if (deletion) deletion->join();
  control.advance_phase(Phase::kActivating, Phase::kFinished);
  registration.require_no_allocation();
}

}  // namespace nsrebuild::recovery
