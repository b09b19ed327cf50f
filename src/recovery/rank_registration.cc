#include "recovery/rank_registration.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/preconditions.h"
#include "cephfs/dirfrag.h"
#include "cephfs/inode_table.h"
#include "engine/failure.h"
#include "recovery/job_preconditions.h"

namespace nsrebuild::recovery {
namespace {

constexpr std::string_view kProgressValue = "rank_registration";
constexpr std::chrono::milliseconds kPollInterval{50};
// A new rank requests the root inode from rank 0 only once it is active, and can abort if the reply arrives
// while it stops. Neither the MDS map nor RADOS shows that reply. This covers three connection retries, which
// Ceph makes after 0.2, 0.4 and 0.8 s.
constexpr std::chrono::seconds kMinActiveDuration{2};

// Returns `table` without the free numbers that are outside `free_ranges`.
cephfs::InodeTable restrict_free_ranges(cephfs::InodeTable table,
                                        const std::vector<cephfs::InodeRange>& free_ranges) {
  cephfs::InodeNumber used_start = 0;
  for (const cephfs::InodeRange& range : free_ranges) {
    table.mark_used({used_start, range.start - used_start});
    used_start = range.start + range.length;
  }
  table.mark_used({used_start, UINT64_MAX});
  return table;
}

store::ReadRequest make_mdsdir_request(const job::RecoveryJob& job, store::Rank rank) {
  return {.object = {job.get_parameters().settings.metadata_pool, "",
                     cephfs::format_object_name(cephfs::get_mdsdir_inode(rank), 0)},
          .omap_header = true,
          .omap_range = store::OmapRange{}};
}

// Returns a sentence for the operator.
std::string stop_filesystem(store::Cluster& cluster, const std::string& name) {
  try {
    cluster.fail_filesystem(name);
    return "The filesystem is failed again";
  } catch (const store::StoreError& error) {
    return fmt::format("Run `ceph fs fail {}` at once ({})", name, error.what());
  }
}

}  // namespace

void require_max_mds_command(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  if (filesystem.count_registered_ranks() >= count_required_ranks(job)) return;
  if (filesystem.allows_standby_replay) {
    throw Error(
        fmt::format(
            "the MDS map lacks ranks, and a monitor can fail when one with a standby-replay daemon "
            "is stopped; run `ceph fs set {} allow_standby_replay false` until the recovery has finished",
            filesystem.name),
        ExitCode::kRefused);
  }
  try {
    admin::require_capability(admin::kMonitorCapability,
                              [&] { job.get_backend().cluster.probe_max_mds_command(filesystem.name); });
  } catch (const store::StoreError& error) {
    if (engine::is_transient(error)) throw;
    throw Error(fmt::format("cannot register the ranks that the MDS map lacks: {}", error.what()),
                ExitCode::kRefused);
  }
}

// A rank that has lost all of its own objects is still known from its inode numbers. A number beyond a rank
// without any is corrupt.
store::Rank count_required_ranks(const job::RecoveryJob& job) {
  const std::optional<plan::PlanSummary> summary = job.read_plan_summary();
  if (!summary) return static_cast<store::Rank>(job.get_parameters().settings.ranks.size());
  store::Rank rank_count = 0;
  while (summary->free_inodes.contains(rank_count)) ++rank_count;
  return rank_count;
}

RankRegistration::RankRegistration(engine::Coordinator& coordinator, const job::RecoveryJob& job)
    : coordinator_(coordinator), job_(job) {
  progress_ = deserialize<Progress>(coordinator.memoize_value(kProgressValue, [&] {
    const store::FilesystemInfo filesystem = read_mds_map();
    Progress progress{filesystem.count_registered_ranks(), count_required_ranks(job)};
    if (progress.next_rank < progress.end_rank) progress.original_max_mds = std::max(filesystem.max_mds, 1);
    return serialize(progress);
  }));
}

bool RankRegistration::is_pending(const job::RecoveryJob& job) {
  const std::optional<std::string> bytes = job.get_engine_job().get_value(kProgressValue);
  const Progress progress = bytes ? deserialize<Progress>(*bytes) : Progress{};
  return progress.next_rank < progress.end_rank;
}

void RankRegistration::limit_max_mds() {
  if (progress_.next_rank >= progress_.end_rank) return;
  const store::FilesystemInfo filesystem = read_mds_map();
  // create_and_stop_rank stops a next_rank that an earlier coordinator has started.
  const int32_t limit = progress_.next_rank + (filesystem.in_ranks.contains(progress_.next_rank) ? 1 : 0);
  set_max_mds(filesystem, std::clamp(filesystem.max_mds, 1, limit));
}

void RankRegistration::register_ranks() {
  if (!progress_.original_max_mds) return;
  const int32_t original_max_mds = *progress_.original_max_mds;
  while (progress_.next_rank < progress_.end_rank) {
    spdlog::info("the MDS map lacks rank {}; starting and stopping it", progress_.next_rank);
    const uint64_t mdsdir_version = save_mdsdir_version(progress_.next_rank);
    create_and_stop_rank(progress_.next_rank);
    spdlog::info("restoring the inode table of rank {}", progress_.next_rank);
    restore_inode_table(progress_.next_rank);
    restore_stray_versions(progress_.next_rank, mdsdir_version);
    ++progress_.next_rank;
    save_progress();
  }
  restore_max_mds(original_max_mds);
  progress_.original_max_mds.reset();
  save_progress();
}

void RankRegistration::require_no_allocation() const {
  if (!progress_.allocating_rank) return;
  throw Error(fmt::format(
      "a client created files on rank {} before its inode table was restored, which may have overwritten "
      "older files; run `ceph fs fail {}` and recover again",
      *progress_.allocating_rank, job_.get_parameters().filesystem_name));
}

store::FilesystemInfo RankRegistration::read_mds_map() const {
  return require_preconditions(job_, Action::kAwaitMds);
}

void RankRegistration::set_max_mds(const store::FilesystemInfo& filesystem, int32_t max_mds) {
  if (filesystem.max_mds == max_mds) return;
  coordinator_.confirm_lease();
  store::Cluster& cluster = job_.get_backend().cluster;
  try {
    cluster.set_max_mds(filesystem.name, max_mds);
  } catch (const store::StoreError& error) {
    if (engine::is_transient(error) || progress_.next_rank >= progress_.end_rank) throw;
    // Clients must not use a rank whose inode table is not restored.
    coordinator_.confirm_lease();
    throw Error(fmt::format("cannot register rank {}: {}. {}; remove the cause, and run `nsrebuild recover`",
                            progress_.next_rank, error.what(), stop_filesystem(cluster, filesystem.name)));
  }
}

// max_mds is lowered once `rank` has been active for kMinActiveDuration. Rank 0 is read-only meanwhile, and
// exports no subtree to it. max_mds is raised only if there are enough daemons, so that a command that is
// killed while it waits leaves it low.
void RankRegistration::create_and_stop_rank(store::Rank rank) {
  engine::Duration stop_time = engine::Duration::max();
  while (true) {
    const store::FilesystemInfo filesystem = read_mds_map();
    const engine::Duration now = job_.get_backend().runtime.get_monotonic_time();
    const bool is_started = filesystem.in_ranks.contains(rank) && filesystem.max_mds > rank;
    stop_time = is_started && filesystem.are_all_ranks_active()
                    ? std::min(stop_time, now + kMinActiveDuration)
                    : engine::Duration::max();
    const bool is_registered = filesystem.count_registered_ranks() > rank;
    const bool lacks_daemons =
        !is_registered && std::ssize(filesystem.up_ranks) + filesystem.standby_count <= rank;
    const bool is_next = std::ssize(filesystem.in_ranks) == rank && filesystem.are_all_ranks_active();
    const bool must_run = is_registered ? is_started && now < stop_time : !lacks_daemons && is_next;
    if (filesystem.stopped_ranks.contains(rank) && filesystem.max_mds <= rank) return;
    set_max_mds(filesystem, must_run ? rank + 1 : rank);
    coordinator_.wait_with_reason(
        fmt::format("rank {}, which the MDS map lacked, to {}{}", rank, is_registered ? "stop" : "start",
                    lacks_daemons ? admin::describe_missing_daemons(filesystem) : ""),
        kPollInterval);
  }
}

job::FilesystemWriter RankRegistration::make_writer(store::Rank rank) {
  return job::FilesystemWriter(job_, [this, rank](const job::Control& control) {
    coordinator_.confirm_lease();
    job::require_phase(control, job::Phase::kActivating, job::Phase::kActivating);
    if (!read_mds_map().stopped_ranks.contains(rank)) {
      throw Error(
          fmt::format("rank {} was started before its inode table was restored; repeat the command "
                      "at once, and do not change max_mds until it ends",
                      rank));
    }
  });
}

// Returns the version of the repaired mdsdir's fnode, which is at least that of each stray directory.
uint64_t RankRegistration::save_mdsdir_version(store::Rank rank) {
  return deserialize<uint64_t>(coordinator_.memoize_value(fmt::format("mdsdir_version.{}", rank), [&] {
    const std::string header =
        coordinator_.get_store().read_object(make_mdsdir_request(job_, rank)).omap_header;
    return serialize(header.empty() ? uint64_t{0} : cephfs::decode_fnode(header).version);
  }));
}

void RankRegistration::restore_inode_table(store::Rank rank) {
  const std::vector<cephfs::InodeRange> free_ranges = job_.read_plan_summary().value().free_inodes.at(rank);
  const job::FilesystemWriter writer = make_writer(rank);
  const store::ReadRequest request{
      {job_.get_parameters().settings.metadata_pool, "", cephfs::format_inode_table_object_name(rank)},
      store::ByteRange{}};
  writer.update_objects(
      {request},
      [&](size_t /*index*/, const store::ReadResult& object) -> std::optional<store::WriteRequest> {
        const cephfs::InodeTable stored = cephfs::decode_inode_table(object.data);
        const cephfs::InodeTable restored = restrict_free_ranges(stored, free_ranges);
        if (restored == stored) return std::nullopt;
        if (stored.free_ranges != cephfs::make_inode_table(rank).free_ranges) {
          progress_.allocating_rank = rank;
          save_progress();
        }
        return store::WriteRequest{.object = request.object,
                                   .replace_data = cephfs::encode_inode_table(restored)};
      });
  writer.check_precondition();
}

// Old backtraces record the versions that the stray directories had before the MDS created them anew.
void RankRegistration::restore_stray_versions(store::Rank rank, uint64_t version) {
  const store::ReadRequest request = make_mdsdir_request(job_, rank);
  make_writer(rank).update_objects(
      {request},
      [&](size_t /*index*/, const store::ReadResult& object) -> std::optional<store::WriteRequest> {
        if (!object.exists) return std::nullopt;
        cephfs::Fnode fnode = cephfs::decode_fnode(object.omap_header);
        fnode.version = std::max(fnode.version, version);
        store::WriteRequest write{.object = request.object};
        write.omap_header = cephfs::encode_fnode(fnode);
        for (const auto& [key, value] : object.omap) {
          cephfs::Dentry dentry = cephfs::decode_dentry(value);
          dentry.store.inode.version = fnode.version;
          write.set_omap[key] = cephfs::encode_dentry(dentry);
        }
        return write;
      });
}

void RankRegistration::restore_max_mds(int32_t max_mds) {
  set_max_mds(read_mds_map(), max_mds);
  while (true) {
    const store::FilesystemInfo filesystem = read_mds_map();
    const int64_t in_count = std::ssize(filesystem.in_ranks);
    if (filesystem.are_all_ranks_active() && in_count <= filesystem.max_mds &&
        in_count >= std::min(filesystem.max_mds, progress_.end_rank)) {
      return;
    }
    coordinator_.wait_with_reason(fmt::format("{} active MDS ranks", filesystem.max_mds), kPollInterval);
  }
}

void RankRegistration::save_progress() { coordinator_.set_value(kProgressValue, serialize(progress_)); }

}  // namespace nsrebuild::recovery
