#include "recovery/recovery.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "admin/ambiguous_clients.h"
#include "admin/former_clients.h"
#include "base/text.h"
#include "job/writer_registry.h"
#include "planner/planner.h"
#include "planner/system_objects.h"
#include "planner/truncations.h"
#include "publish/object_stage.h"
#include "publish/publish.h"
#include "recovery/abandon.h"
#include "recovery/change_attribution.h"
#include "recovery/created_objects.h"
#include "recovery/inherited_evidence.h"
#include "recovery/outside_writes.h"
#include "recovery/pool_versions.h"
#include "recovery/preconditions.h"
#include "recovery/rank_registration.h"
#include "recovery/reopen.h"
#include "recovery/undo.h"
#include "scan/ancestor_chain.h"
#include "scan/object_key.h"

namespace nsrebuild::recovery {
namespace {

// Less is deleted with the other scratch data, while the MDS daemons start.
constexpr uint64_t kLargeScratchBytesPerHost = 256 << 20;

using job::Phase;

constexpr std::array<std::string_view, 8> kRequestNames = {
    "plan", "publish-subtree", "repair", "recover", "undo", "abandon", "check", "find-clients"};
// The keys of the object edits depend on it.
constexpr std::string_view kPrimaryHostsValue = "primary_hosts";
// Read-only tasks only need to notice an MDS soon: the plan is checked again before it is committed.
constexpr std::chrono::seconds kMaxMdsMapAgeForReads{10};

// The engine shows this text in `status`.
std::string format_request(const Request& request) {
  const std::string name(kRequestNames.at(static_cast<size_t>(request.kind)));
  return request.subtree_path.empty() ? name : name + " " + request.subtree_path;
}

Request parse_request(std::string_view text) {
  const std::string_view name = text.substr(0, text.find(' '));
  const auto* known = std::find(kRequestNames.begin(), kRequestNames.end(), name);
  if (known == kRequestNames.end()) throw Error(fmt::format("unknown request '{}'", escape_name(name)));
  return {static_cast<RequestKind>(known - kRequestNames.begin()),
          std::string(text.substr(std::min(text.size(), name.size() + 1)))};
}

// Phases 1 to 5. They only read the filesystem.
void make_plan(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  const job::JobParameters& parameters = job.get_parameters();
  admin::fence_filesystem(coordinator, job);
  if (job.get_number() > 1) job::blocklist_registered_writers(job, job.get_number() - 1);
  const std::string hosts = coordinator.memoize_value(kPrimaryHostsValue, [&] {
    return serialize(plan::find_primary_hosts(parameters.settings, coordinator.get_placement()));
  });
  plan::PlanSummary summary;
  read_without_outside_writes(coordinator, job, [&] {
    store::Cluster& cluster = job.get_backend().cluster;
    const scan::ScanOutcome scanned =
        scan::run_scan(coordinator, cluster, parameters.settings, parameters.scan_options);
    const auto writers = coordinator.start_branch([&](engine::Coordinator& branch) {
      branch.set_value(job::kScanTotalsValue, serialize(scanned.totals));
      admin::blocklist_scanned_writers(branch, job);
    });
    scan_predecessors(coordinator, job);
    summary = planner::build_plan(coordinator,
                                  {parameters.settings, cluster.get_filesystem(parameters.filesystem_name),
                                   scanned.pool_occupancies, deserialize<plan::PrimaryHosts>(hosts)});
    writers->join();
  });
  job::disable_joinable(coordinator, job);
  coordinator.seal_datasets(publish::list_sealed_datasets(), job::kPlanValue, serialize(summary));
}

std::string publish_subtree(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                            const std::string& path) {
  const publish::Publication publication =
      publish::publish_directories(coordinator, job, path, require_write_preconditions);
  if (publication.directory_count + publication.ancestor_count == 0) {
    return fmt::format("The plan changes no directory at or below {}.", escape_name(path));
  }
  std::string outcome =
      fmt::format("Published {} directories at or below {}.", publication.directory_count, escape_name(path));
  if (publication.ancestor_count > 0) {
    outcome += fmt::format(" Also published {} of its ancestors, without their other subtrees.",
                           publication.ancestor_count);
  }
  return outcome;
}

std::string describe_offline_repair(const job::RecoveryJob& job) {
  std::string outcome = "The filesystem is repaired, and is still not joinable.";
  const auto filesystem = job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name);
  if (filesystem.count_registered_ranks() < count_required_ranks(job)) {
    outcome +=
        " Reopen it only with `nsrebuild publish`: its MDS map lacks ranks, which would reuse inode numbers.";
  }
  return outcome;
}

// Runs from its start after every takeover or resume, and skips what `phase` shows to be complete.
std::string recover_filesystem(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                               const Request& request) {
  const job::ControlObject control(coordinator.get_store(), job.get_location());
  const Phase phase = control.require_phase(Phase::kPlanning, Phase::kFinished).phase;
  if (phase < Phase::kFinished) {
    const bool is_subtree = request.kind == RequestKind::kPublishSubtree;
    require_preconditions(job, is_subtree ? Action::kContinueSubtree : Action::kContinue, &coordinator);
  }
  if (!coordinator.get_value(job::kPlanValue)) make_plan(coordinator, job);
  // The state pool may share its OSDs with the metadata pool, which needs the space for publication.
  if (phase < Phase::kReopening)
    coordinator.delete_large_datasets({evidence::kEvidenceDataset, scan::kAncestorChainsDataset},
                                      kLargeScratchBytesPerHost);
  if (request.kind == RequestKind::kPlan) return "The plan is committed.";

  if (request.kind == RequestKind::kPublishSubtree) {
    if (phase > Phase::kPublishing) return "Every directory is already published.";
    return publish_subtree(coordinator, job, request.subtree_path);
  }
  if (phase < Phase::kReopening)
    publish::publish_directories(coordinator, job, std::nullopt, require_write_preconditions);
  if (phase == Phase::kPublishing || phase == Phase::kReopening)
    publish::restore_created_objects(coordinator, job);

  if (phase < Phase::kActivating) admin::blocklist_ambiguous_clients(coordinator, job);
  if (phase < Phase::kRepaired)
    finish_repair(coordinator, job, request.kind == RequestKind::kRepair || admin::needs_client_answer(job));
  if (request.kind == RequestKind::kRepair && phase <= Phase::kRepaired) {
    return describe_offline_repair(job);
  }
  if (phase < Phase::kFinished) activate_ranks(coordinator, job);
  return "The filesystem is repaired, and all of its ranks are active.";
}

std::string drive_request(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                          const Request& request) {
  if (request.kind == RequestKind::kCheck) {
    require_no_outside_write(coordinator, job);
    return "No other program has changed an object of the filesystem.";
  }
  if (request.kind == RequestKind::kFindClients) {
    admin::find_former_clients(coordinator, job);
    return "The former clients are listed, and not yet blocklisted.";
  }
  if (request.kind == RequestKind::kUndo) return undo_job(coordinator, job);
  if (request.kind != RequestKind::kAbandon) return recover_filesystem(coordinator, job, request);
  require_preconditions(job, Action::kRetire);
  retire_abandoned_job(coordinator, job);
  job.release_state_pointer();
  return "The job is abandoned.";
}

// The lease does not guard the control object. So a predecessor that was paused may complete its change of
// phase after this driver has read the phase, which then starts again, as after a takeover.
std::string drive_from_current_phase(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                     const Request& request) {
  for (std::optional<Phase> failed_phase;;) {
    try {
      return drive_request(coordinator, job, request);
    } catch (const Error& error) {
      if (!job::is_phase_error(error)) throw;
      const Phase phase = job.get_control_object().read_control().phase;
      if (std::exchange(failed_phase, phase) == phase) throw;
    }
  }
}

}  // namespace

engine::Program make_program(const job::RecoveryJob& job) {
  const auto staleness_check = std::make_shared<job::StalenessCheck>(job);
  engine::Program program;
  scan::register_tasks(program.functions, job.get_backend().devices);
  planner::register_tasks(program.functions);
  register_inherited_evidence_tasks(program.functions);
  planner::register_system_object_task(program.functions);
  planner::register_truncation_task(program.functions);
  for (auto& [name, function] : program.functions) {
    function = [staleness_check, body = std::move(function)](engine::TaskContext& context) {
      staleness_check->watch_staleness(kMaxMdsMapAgeForReads);
      body(context);
    };
  }
  publish::register_tasks(program.functions, staleness_check);
  register_version_task(program.functions, staleness_check);
  register_attribution_task(program.functions, job);
  register_created_object_task(program.functions);
  register_abandon_tasks(program.functions);
  program.driver = [job](engine::Coordinator& coordinator, std::string_view request) {
    return drive_from_current_phase(coordinator, job, parse_request(request));
  };
  program.query_placement = [job] {
    std::vector<store::PoolId> pools = scan::list_pools_in_key_order(job.get_parameters().settings);
    pools.push_back(job.get_location().pool);
    return store::query_osd_placement(job.get_backend().cluster, pools);
  };
  return program;
}

std::string run_request(const job::RecoveryJob& job, const Request& request,
                        const engine::WorkerOptions& options,
                        const std::function<void(const engine::JobStatus&)>& on_progress) {
  return job.get_engine_job().run_request(make_program(job), format_request(request), options, on_progress);
}

}  // namespace nsrebuild::recovery
