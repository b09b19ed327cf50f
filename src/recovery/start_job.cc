// Checks the preconditions of a recovery, and decides between resuming a job and creating one.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <cerrno>

#include "job/pool_versions.h"
#include "recovery/recovery.h"
#include "recovery/undo.h"

namespace nsrebuild::recovery {
namespace {

using job::Phase;

constexpr uint32_t kStatePgsPerOsd = 2;
constexpr uint32_t kMinStatePgCount = 8;
constexpr uint32_t kMaxStatePgCount = 1024;  // The default of mon_osd_max_initial_pgs.
constexpr char kMonitorCapability[] = "mon 'allow rw'";

std::string format_pool_capability(const std::string& pool_name) {
  return fmt::format("osd 'allow rw pool={}'", pool_name);
}

[[noreturn]] void refuse(const std::string& message) { throw Error(message, ExitCode::kRefused); }

// Runs `action`, and turns a missing capability into a refusal that names it.
template <class Action>
auto require_capability(const std::string& capability, const Action& action) {
  try {
    return action();
  } catch (const store::StoreError& error) {
    if (error.get_error_number() != EPERM && error.get_error_number() != EACCES) throw;
    refuse(fmt::format("this Ceph client lacks the capability {} ({})", capability, error.what()));
  }
}

// The probe changes nothing: it is a write that requires an absent object to exist.
void probe_pool(const job::Backend& backend, const store::PoolInfo& pool) {
  if (pool.has_cache_tier) {
    refuse(
        fmt::format("pool '{0}' has a cache tier, whose objects a scan would miss; flush it with `rados -p "
                    "TIER cache-flush-evict-all`, and run `ceph osd tier remove-overlay {0}`",
                    pool.name));
  }
  // The job names an inactive PG and waits for it, whereas a probe would only time out.
  if (!backend.cluster.list_inactive_pgs(pool.id).empty()) return;
  require_capability(format_pool_capability(pool.name), [&] {
    const store::ObjectId object{pool.id, "nsrebuild", "capability_probe"};
    backend.store.read_object({.object = object});
    try {
      backend.store.write_object({.object = object, .require_exists = true, .remove = true});
    } catch (const store::StoreError& error) {
      if (error.get_error_number() != ENOSPC && error.get_error_number() != EDQUOT) throw;
    }
  });
}

merge::Settings probe_filesystem(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                                 const JobOptions& options) {
  merge::Settings settings{.metadata_pool = filesystem.metadata_pool,
                           .data_pools = filesystem.data_pools,
                           .ranks = {filesystem.in_ranks.begin(), filesystem.in_ranks.end()},
                           .prefer_dentries = options.prefer_dentries,
                           .infer_owners = options.infer_owners};
  for (const store::PoolInfo& pool : backend.cluster.list_pools()) {
    if (!filesystem.uses_pool(pool.id)) continue;
    probe_pool(backend, pool);
    settings.pool_snap_sequence = std::max(settings.pool_snap_sequence, pool.snap_seq);
  }
  return settings;
}

void check_state_pool(const job::Backend& backend, const store::PoolInfo& pool,
                      const store::PoolInfo& metadata_pool) {
  for (const store::FilesystemInfo& filesystem : backend.cluster.list_filesystems()) {
    if (filesystem.uses_pool(pool.id)) {
      refuse(fmt::format("state pool '{}' belongs to filesystem '{}'", pool.name, filesystem.name));
    }
  }
  if (pool.erasure_coded || pool.size < metadata_pool.size) {
    refuse(fmt::format("state pool '{}' must be a replicated pool with size {} or more, like pool '{}'",
                       pool.name, metadata_pool.size, metadata_pool.name));
  }
  probe_pool(backend, pool);
}

// Returns whether `job` is unfinished and still applies to `filesystem`.
bool is_resumable(const job::RecoveryJob& job, Phase phase, const store::FilesystemInfo& filesystem) {
  if (phase == Phase::kFinished || phase >= Phase::kUndone) return false;
  if (phase == Phase::kActivating && !filesystem.up_ranks.empty()) return true;
  std::optional<std::string> reason = job.find_stale_reason(filesystem);
  if (!reason) reason = job::find_modified_pg(job);
  if (reason && filesystem.up_ranks.empty() && phase < Phase::kRepaired) {
    spdlog::warn("job {} is stale and is replaced: {}", job.get_number(), *reason);
  }
  return !reason;
}

// An option that is omitted on resuming keeps its value.
void require_same_options(const job::RecoveryJob& job, const JobOptions& options) {
  const merge::Settings& settings = job.get_parameters().settings;
  const auto require_option = [&](bool is_given, bool is_stored, std::string_view name) {
    if (!is_given || is_stored) return;
    refuse(fmt::format("unfinished job {} was started without {}; add --restart to replace it",
                       job.get_number(), name));
  };
  require_option(options.prefer_dentries, settings.prefer_dentries, "--prefer-dentries");
  require_option(options.infer_owners, settings.infer_owners, "--infer-owners");
}

void abandon_job(const job::RecoveryJob& job, Phase phase, const engine::WorkerOptions& worker) {
  if (phase == Phase::kFinished || phase == Phase::kUndone) return;
  if (phase == Phase::kRepaired || phase == Phase::kActivating) {
    job.get_control_object().advance_phase(Phase::kRepaired, Phase::kFinished);
    return;
  }
  if (!mark_abandoned(job).has_started_publication) return;
  try {
    run_request(job, {RequestKind::kAbandon}, worker);
  } catch (const Error& error) {
    // A corrupt plan is a reason to abandon a job, so it must not prevent the next one.
    if (error.get_exit_code() != ExitCode::kFailure) throw;
    spdlog::warn("cannot roll back job {}: {}", job.get_number(), error.what());
  }
}

}  // namespace

void require_stopped(const store::FilesystemInfo& filesystem) {
  if (!filesystem.up_ranks.empty()) {
    const auto& [rank, holder] = *filesystem.up_ranks.begin();
    refuse(
        fmt::format("MDS '{}' holds rank {} of filesystem '{}' ({}); stop the filesystem first with "
                    "`ceph fs fail {}`",
                    holder.daemon_name, rank, filesystem.name, holder.state, filesystem.name));
  }
  if (filesystem.in_ranks.empty()) {
    refuse(fmt::format(
        "filesystem '{0}' has no ranks, so its first MDS would overwrite the root directory; "
        "run `ceph fs reset {0} --yes-i-really-mean-it` and `ceph fs fail {0}` with no MDS running",
        filesystem.name));
  }
}

store::PoolId prepare_state_pool(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                                 const std::string& state_pool_name,
                                 const std::function<void()>& before_creation) {
  const store::PoolInfo metadata_pool = backend.cluster.get_pool(filesystem.metadata_pool);
  if (const auto pool = backend.cluster.find_pool(state_pool_name))
    check_state_pool(backend, *pool, metadata_pool);
  const uint32_t pg_count = std::clamp(std::bit_ceil(backend.cluster.count_up_osds() * kStatePgsPerOsd),
                                       kMinStatePgCount, kMaxStatePgCount);
  return require_capability(kMonitorCapability, [&] {
    if (before_creation) before_creation();
    return backend.cluster.create_pool_like(state_pool_name, metadata_pool, pg_count).id;
  });
}

job::RecoveryJob start_job(const job::Backend& backend, const job::JobSelector& selector,
                           const JobOptions& options) {
  const store::FilesystemInfo filesystem = require_capability(
      kMonitorCapability, [&] { return backend.cluster.get_filesystem(selector.filesystem_name); });
  const std::optional<job::RecoveryJob> previous =
      require_capability(format_pool_capability(selector.get_state_pool_name()),
                         [&] { return job::RecoveryJob::find(backend, selector); });
  const Phase phase = previous ? previous->get_control_object().read_control().phase : Phase::kFinished;
  if (previous && !options.restart && is_resumable(*previous, phase, filesystem)) {
    if (phase == Phase::kUndoing) {
      refuse(fmt::format("job {} is partly undone; finish with `nsrebuild undo`", previous->get_number()));
    }
    require_same_options(*previous, options);
    return *previous;
  }

  require_stopped(filesystem);
  const merge::Settings settings = probe_filesystem(backend, filesystem, options);
  const store::PoolId state_pool =
      prepare_state_pool(backend, filesystem, selector.get_state_pool_name(), [&] {
        // Even if the flag is already set, this shows now that reopening will be permitted.
        backend.cluster.set_joinable(filesystem.name, false);
      });
  if (previous) abandon_job(*previous, phase, options.worker);
  const job::JobParameters parameters{filesystem.name, filesystem.id, filesystem.last_failure_id, settings,
                                      options.scan_options};
  return job::RecoveryJob::create_or_join(backend, state_pool, parameters,
                                          previous ? previous->get_number() : 0);
}

}  // namespace nsrebuild::recovery
