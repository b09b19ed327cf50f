#include "admin/preconditions.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <cerrno>

namespace nsrebuild::admin {
namespace {

[[noreturn]] void refuse(const std::string& message) { throw Error(message, ExitCode::kRefused); }

// No OSD can be asked about a pool that does not exist, so this reads the client's capabilities.
void require_access_to_new_pool(store::Cluster& cluster, const std::string& pool_name) {
  const std::optional<bool> has_access = cluster.query_pool_access(pool_name);
  if (!has_access) {
    refuse(fmt::format(
        "this Ceph client may not read its own capabilities, to check them before it creates the state pool "
        "'{0}'; add the capability mon 'allow command \"auth get\" with entity=client.ID', or run `ceph osd "
        "pool "
        "create {0}` first",
        pool_name));
  }
  if (!*has_access) {
    refuse(fmt::format("this Ceph client lacks the capability {} for the state pool",
                       format_pool_capability(pool_name)));
  }
  require_capability(kMonitorCapability, [&] { cluster.probe_pool_creation(pool_name); });
}

void probe_write_capability(const job::Backend& backend, const store::ObjectId& object) {
  try {
    backend.probe_write_access(object);
  } catch (const store::StoreError& error) {
    if (error.get_error_number() != ENOSPC && error.get_error_number() != EDQUOT) throw;
  }
}

}  // namespace

std::string format_pool_capability(const std::string& pool_name) {
  return fmt::format("osd 'allow rw pool={}'", pool_name);
}

void require_stopped(const store::FilesystemInfo& filesystem) {
  if (!filesystem.up_ranks.empty()) {
    const auto& [rank, holder] = *filesystem.up_ranks.begin();
    refuse(fmt::format(
        "MDS '{}' holds rank {} of filesystem '{}' ({}); stop the filesystem first with "
        "`ceph fs fail {}` (Ceph 18 also needs --yes-i-really-mean-it if an MDS has a health warning)",
        holder.daemon_name, rank, filesystem.name, holder.state, filesystem.name));
  }
  require_registered_rank(filesystem);
}

void require_registered_rank(const store::FilesystemInfo& filesystem) {
  // After a clean stop, the next MDS resumes the stopped rank 0.
  if (filesystem.count_registered_ranks() == 0) {
    refuse(fmt::format(
        "filesystem '{0}' has no ranks, so its first MDS would overwrite the root directory; "
        "run `ceph fs reset {0} --yes-i-really-mean-it` and `ceph fs fail {0}` with no MDS running",
        filesystem.name));
  }
}

// No monitor command puts a rank back into the set `failed`. `fs reset` makes the filesystem joinable.
void require_assignable_ranks(const store::FilesystemInfo& filesystem) {
  for (const store::Rank rank : filesystem.in_ranks) {
    if (filesystem.up_ranks.contains(rank) || filesystem.failed_ranks.contains(rank) ||
        filesystem.damaged_ranks.contains(rank))
      continue;
    refuse(fmt::format(
        "rank {1} of filesystem '{0}' is in, but neither up, failed nor damaged, as after 'ceph mds "
        "rmfailed', "
        "so no MDS would get it. Stop every MDS daemon, run `ceph fs fail {0}`, `ceph fs reset {0} "
        "--yes-i-really-mean-it` and `ceph fs fail {0}`, start the daemons, and run `nsrebuild recover`. The "
        "reset discards the filesystem's settings: restore a raised max_file_size before that command, and "
        "max_mds after it",
        filesystem.name, rank));
  }
}

std::string describe_missing_daemons(const store::FilesystemInfo& filesystem) {
  if (filesystem.unsupported_features.empty()) return "; start more MDS daemons";
  return fmt::format(
      "; no standby supports the filesystem's features: {}; start MDS daemons of a release with that compat "
      "set",
      fmt::join(filesystem.unsupported_features, ", "));
}

void require_no_cache_tier(const store::PoolInfo& pool) {
  if (pool.has_cache_tier) {
    refuse(
        fmt::format("pool '{0}' has a cache tier, whose objects a scan would miss; flush it with `rados -p "
                    "TIER cache-flush-evict-all`, and run `ceph osd tier remove-overlay {0}`",
                    pool.name));
  }
}

void require_usable_pool(const job::Backend& backend, const store::PoolInfo& pool,
                         std::span<const store::PgPlacement> placements) {
  require_no_cache_tier(pool);
  // The job names an inactive PG and waits for it, whereas a probe would only time out.
  if (absl::c_any_of(placements, std::mem_fn(&store::PgPlacement::is_inactive))) return;
  require_capability(format_pool_capability(pool.name), [&] {
    const store::ObjectId object{pool.id, "nsrebuild", "capability_probe"};
    backend.store.read_object({.object = object});
    probe_write_capability(backend, object);
  });
}

void require_writable_job(const job::RecoveryJob& job) {
  require_writable_object(job, job.get_control_object().get_object_id());
}

void require_writable_object(const job::RecoveryJob& job, const store::ObjectId& object) {
  const job::Backend& backend = job.get_backend();
  require_capability(format_pool_capability(backend.cluster.get_pool(job.get_location().pool).name),
                     [&] { probe_write_capability(backend, object); });
}

void require_usable_state_pool(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                               const std::string& state_pool_name) {
  const std::optional<store::PoolInfo> pool = backend.cluster.find_pool(state_pool_name);
  if (!pool) return require_access_to_new_pool(backend.cluster, state_pool_name);
  backend.open_state_store(pool->id);  // Refuses a pool of any filesystem.
  const store::PoolInfo metadata_pool = backend.cluster.get_pool(filesystem.metadata_pool);
  if (pool->erasure_coded || pool->size < metadata_pool.size) {
    refuse(fmt::format("state pool '{}' must be a replicated pool with size {} or more, like pool '{}'",
                       pool->name, metadata_pool.size, metadata_pool.name));
  }
  require_usable_pool(backend, *pool, backend.cluster.list_pg_placements(pool->id));
}

}  // namespace nsrebuild::admin
