// journal/bug-shared-data-pool.md and journal/bad-primary-copies.md have the reasons.
#include "admin/pool_conditions.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "admin/preconditions.h"
#include "cephfs/inode_table.h"
#include "cephfs/journal.h"
#include "evidence/plausibility.h"
#include "job/other_state_pools.h"
#include "store/omap_paging.h"
#include "store/placement.h"

namespace nsrebuild::admin {
namespace {

std::string read_data(store::ObjectReader& reader, store::PoolId pool, const std::string& name) {
  return reader.read_object({{pool, "", name}, store::ByteRange{}}).data;
}

// Returns the btime of the base inode `inode`, or nothing if its object is missing or corrupt.
std::optional<cephfs::Time> read_birth_time(store::ObjectReader& reader, store::PoolId pool,
                                            cephfs::InodeNumber inode) {
  const auto stored = evidence::try_decode_base_inode(
      inode, read_data(reader, pool, cephfs::format_base_inode_object_name(inode)));
  return stored ? std::optional(stored->inode.btime) : std::nullopt;
}

struct Origin {
  bool is_rebuilt = false;  // Its metadata pool is empty, or was filled from the data pools.
  std::optional<cephfs::Time> root_birth_time;
};

// The MDS that creates a filesystem creates its root and its first mdsdir at once.
Origin read_origin(const job::Backend& backend, const store::FilesystemInfo& filesystem) {
  const auto root = read_birth_time(backend.store, filesystem.metadata_pool, cephfs::kRootInode);
  const auto mdsdir = read_birth_time(backend.store, filesystem.metadata_pool, cephfs::get_mdsdir_inode(0));
  if (!root && !mdsdir) return {backend.cluster.get_filesystem(filesystem.name).is_recreated};
  if (!root || !mdsdir) return {false, root};
  return {root->seconds == 0 || mdsdir->seconds - root->seconds > 1, root};
}

// A lost inode table or journal counts as an allocation.
bool has_allocated_inodes(store::ObjectReader& reader, store::PoolId pool) {
  bool has_allocated = false;
  const bool is_readable = evidence::try_decode([&] {
    const cephfs::InodeTable table =
        cephfs::decode_inode_table(read_data(reader, pool, cephfs::format_inode_table_object_name(0)));
    has_allocated = table.free_ranges != cephfs::make_inode_table(0).free_ranges;
    const auto read_journal_object = [&](uint64_t index) {
      return read_data(reader, pool, cephfs::format_object_name(cephfs::get_journal_inode(0), index));
    };
    const cephfs::JournalHeader header = cephfs::decode_journal_header(read_journal_object(0));
    cephfs::JournalParser parser(
        header.expire_position, [&](uint64_t /*position*/, std::string_view payload) {
          const cephfs::JournalEvent event = cephfs::decode_journal_event(payload);
          const auto* update = std::get_if<cephfs::UpdateEvent>(&event.body);
          has_allocated |= update != nullptr && update->metablob.allocated_inode != 0;
        });
    for (uint64_t index = header.expire_position / header.layout.object_size; !has_allocated; ++index) {
      const std::string data = read_journal_object(index);
      if (data.empty()) break;
      parser.add_chunk(index * header.layout.object_size, data);
    }
    const bool has_loss = !parser.finish(header.write_position).empty();
    has_allocated |= has_loss;
  });
  return has_allocated || !is_readable;
}

// Ceph's recovery into an alternate metadata pool gives two filesystems the same files.
bool has_own_files(const job::Backend& backend, const store::FilesystemInfo& other,
                   const store::FilesystemInfo& filesystem) {
  const Origin other_origin = read_origin(backend, other);
  const Origin origin = read_origin(backend, filesystem);
  if (other_origin.is_rebuilt || origin.is_rebuilt) return false;
  if (origin.root_birth_time && origin.root_birth_time == other_origin.root_birth_time) return false;
  return has_allocated_inodes(backend.store, other.metadata_pool);
}

std::set<std::string> query_inconsistent_pgs(store::Cluster& cluster, const store::PoolInfo& pool,
                                             const std::set<std::string>& earlier_pg_ids = {}) {
  return require_capability(format_pool_capability(pool.name),
                            [&] { return cluster.list_inconsistent_pgs(pool.id, earlier_pg_ids); });
}

// Its data is the reason for the refusal, and its omap has the ids of PGs with empty values, and a
// DifferingObject for each key "PG_ID/NAME".
store::ObjectId get_refusal_object(const job::RecoveryJob& job) {
  return {job.get_location().pool, job.get_location().rados_namespace, "inconsistent_pgs"};
}

// Returns the PGs of those `objects` of `pool` that have a copy which differs or cannot be read.
std::set<std::string> compare_objects_again(store::Cluster& cluster, store::PoolId pool, bool is_data_pool,
                                            const std::map<std::string, DifferingObject>& objects) {
  std::vector<store::ReplicaRequest> requests;
  requests.reserve(objects.size());
  for (const auto& [name, object] : objects) requests.push_back(object.request);
  std::set<std::string> pg_ids;
  cluster.get_replica_comparator()->require_readable_replicas(pool);
  for (const store::ReplicaResult& result :
       cluster.get_replica_comparator()->compare_copies(pool, requests, /*waits_for_recovery=*/true)) {
    // A job would find the difference again only in the metadata pool.
    if (is_data_pool && !result.difference.empty()) {
      throw Error(fmt::format("the copies of an object still differ ({}). Repair the PGs {}; {}",
                              result.difference, result.pg_id, kPgRepairAdvice),
                  ExitCode::kRefused);
    }
    if (!result.difference.empty() || result.is_undersized || !result.unread_osds.empty())
      pg_ids.insert(result.pg_id);
  }
  return pg_ids;
}

std::string describe_inconsistent_pgs(const store::PoolInfo& pool, const std::set<std::string>& pg_ids) {
  constexpr size_t kMaxNamedPgCount = 10;
  const auto named_end =
      std::next(pg_ids.begin(), static_cast<ptrdiff_t>(std::min(pg_ids.size(), kMaxNamedPgCount)));
  return fmt::format(
      "pool '{}' has inconsistent PGs ({}{}), and the scan reads only each primary's copy. Run `rados "
      "list-inconsistent-obj {}`, after `ceph pg deep-scrub` if it has no results; {}",
      pool.name, fmt::join(pg_ids.begin(), named_end, ", "), named_end == pg_ids.end() ? "" : ", ...",
      *pg_ids.begin(), kPgRepairAdvice);
}

void store_inconsistent_pgs(const job::RecoveryJob& job, store::PoolId pool,
                            const std::set<std::string>& pg_ids) {
  if (pg_ids.empty()) return;
  InconsistentPgsError(describe_inconsistent_pgs(job.get_backend().cluster.get_pool(pool), pg_ids), pg_ids)
      .store_refusal(job);
}

}  // namespace

scan::PgSurveyor make_pg_surveyor(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                                  std::string progress_label) {
  const job::Backend& backend = job.get_backend();
  return {coordinator, backend.cluster, backend.runtime,
          scan::list_filesystem_pools(job.get_parameters().settings), std::move(progress_label)};
}

void require_exclusive_pools(const job::Backend& backend, const store::FilesystemInfo& filesystem) {
  for (const store::FilesystemInfo& other : backend.cluster.list_filesystems()) {
    if (other.name == filesystem.name) continue;
    const auto shared_pool =
        absl::c_find_if(filesystem.data_pools, [&](store::PoolId pool) { return other.uses_pool(pool); });
    if (shared_pool == filesystem.data_pools.end()) continue;
    const std::string subject = fmt::format("filesystem '{}' also uses data pool '{}'", other.name,
                                            backend.cluster.get_pool(*shared_pool).name);
    if (!other.up_ranks.empty() || (other.joinable && other.max_mds > 0)) {
      throw Error(fmt::format("{}, and is active or joinable. It must not write there during a recovery: see "
                              "\"A shared data pool\" in the runbook, which begins with `ceph fs fail {}`",
                              subject, other.name),
                  ExitCode::kRefused);
    }
    const std::string capability =
        fmt::format("osd 'allow r pool={}'", backend.cluster.get_pool(other.metadata_pool).name);
    if (require_capability(capability, [&] { return has_own_files(backend, other, filesystem); })) {
      throw Error(fmt::format("{}, and has created files of its own, whose backtraces would be taken for "
                              "those of '{}'; see \"A shared data pool\" in the runbook",
                              subject, filesystem.name),
                  ExitCode::kRefused);
    }
  }
}

void require_consistent_pgs(store::Cluster& cluster, const store::PoolInfo& pool, bool asks_only_monitors) {
  const std::set<std::string> pg_ids =
      asks_only_monitors ? cluster.list_reported_inconsistent_pgs(pool.id, /*queries_manager=*/false)
                         : query_inconsistent_pgs(cluster, pool);
  if (!pg_ids.empty()) throw InconsistentPgsError(describe_inconsistent_pgs(pool, pg_ids), pg_ids);
}

void InconsistentPgsError::store_refusal(const job::RecoveryJob& job) const {
  store::WriteRequest request{.object = get_refusal_object(job), .replace_data = what()};
  for (const std::string& pg_id : pg_ids_) request.set_omap[pg_id] = "";
  for (const DifferingObject& object : objects_)
    request.set_omap[object.pg_id + "/" + object.request.name] = serialize(object);
  job.get_store().write_object(request);
}

void require_repaired_pgs(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                          const job::RecoveryJob* previous_job) {
  std::set<std::string> refused_pg_ids;
  std::map<store::PoolId, std::map<std::string, DifferingObject>> objects;  // By pool and name.
  const auto read_entry = [&](const std::string& key, const std::string& value) {
    if (value.empty()) {
      refused_pg_ids.insert(key);
    } else {
      const auto object = deserialize<DifferingObject>(value);
      objects[object.pool][object.request.name] = object;
    }
  };
  const auto read_refusal = [&](const job::RecoveryJob& job) {
    store::for_each_omap_entry(job.get_store(), get_refusal_object(job), "", read_entry);
  };
  if (previous_job != nullptr) read_refusal(*previous_job);
  job::visit_jobs_in_other_pools(
      backend, filesystem, previous_job != nullptr ? previous_job->get_location().pool : -1, read_refusal);
  if (refused_pg_ids.empty() && objects.empty()) return;
  for (const store::PoolInfo& pool : backend.cluster.list_pools()) {
    if (!filesystem.uses_pool(pool.id)) continue;
    std::set<std::string> pg_ids;  // Omits a PG that has merged into another.
    for (uint32_t index = 0; index < pool.pg_count; ++index)
      pg_ids.insert(refused_pg_ids.extract(store::format_pg_id(pool.id, index)));
    const bool is_data_pool = pool.id != filesystem.metadata_pool;
    if (objects.contains(pool.id))
      pg_ids.merge(compare_objects_again(backend.cluster, pool.id, is_data_pool, objects.at(pool.id)));
    if (pg_ids.empty()) continue;
    pg_ids = query_inconsistent_pgs(backend.cluster, pool, pg_ids);
    if (pg_ids.empty()) continue;
    throw Error(
        describe_inconsistent_pgs(pool, pg_ids) +
            ". An earlier job has met the errors, so ceph-mgr must report a last scrub that is deep and "
            "clean, which needs the capability mgr 'allow r'",
        ExitCode::kRefused);
  }
}

void require_consistent_pgs(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  store::Cluster& cluster = job.get_backend().cluster;
  for (const store::PoolInfo& pool : cluster.list_pools()) {
    if (filesystem.uses_pool(pool.id))
      store_inconsistent_pgs(job, pool.id, query_inconsistent_pgs(cluster, pool));
  }
  require_no_stored_refusal(job);
}

void require_consistent_pgs(const job::RecoveryJob& job, const scan::PgSurveyor& surveyor) {
  for (const auto& [pool, pg_ids] : surveyor.list_inconsistent_pgs())
    store_inconsistent_pgs(job, pool, pg_ids);
  require_no_stored_refusal(job);
}

void require_no_stored_refusal(const job::RecoveryJob& job) {
  const std::string problem = job.get_store().read_object({get_refusal_object(job), store::ByteRange{}}).data;
  if (problem.empty()) return;
  throw Error(
      fmt::format("job {} may have read a bad copy: {}. Afterwards, run `nsrebuild recover --restart{}`",
                  job.get_number(), problem, job.format_options()),
      ExitCode::kRefused);
}

}  // namespace nsrebuild::admin
