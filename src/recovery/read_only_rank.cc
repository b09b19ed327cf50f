#include "recovery/read_only_rank.h"

#include <spdlog/spdlog.h>

#include "admin/preconditions.h"
#include "cephfs/journal.h"
#include "cephfs/read_only_header.h"
#include "job/filesystem_writer.h"
#include "recovery/job_preconditions.h"

namespace nsrebuild::recovery {
namespace {

// "1" from before the header is replaced until rank 0 has restarted.
constexpr std::string_view kNeedsRestartValue = "root_rank_needs_restart";
constexpr std::string_view kDaemonValue = "read_only_daemon";
constexpr std::chrono::milliseconds kPollInterval{50};

store::ReadRequest make_header_request(const job::RecoveryJob& job) {
  return {{job.get_parameters().settings.metadata_pool, "",
           cephfs::format_object_name(cephfs::get_purge_queue_inode(0), 0)},
          store::ByteRange{}};
}

void write_valid_header(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  const job::FilesystemWriter writer(job, [&](const job::Control& control) {
    coordinator.confirm_lease();
    job::require_phase(control, job::Phase::kActivating, job::Phase::kActivating);
  });
  const store::ReadRequest request = make_header_request(job);
  writer.update_objects(
      {request},
      [&](size_t /*index*/, const store::ReadResult& stored) -> std::optional<store::WriteRequest> {
        if (stored.data != cephfs::kReadOnlyPurgeQueueHeader) return std::nullopt;
        const auto objects =
            cephfs::make_journal_objects(cephfs::get_purge_queue_inode(0), request.object.pool, {});
        return store::WriteRequest{.replace_data = objects.at(request.object.name),
                                   .ignores_full_flag = true};
      });
}

uint64_t get_root_daemon_id(const store::FilesystemInfo& filesystem) {
  const auto holder = filesystem.up_ranks.find(0);
  return holder == filesystem.up_ranks.end() ? 0 : holder->second.global_id;
}

}  // namespace

bool has_read_only_header(const job::RecoveryJob& job) {
  return job.get_store().read_object(make_header_request(job)).data == cephfs::kReadOnlyPurgeQueueHeader;
}

bool has_failed_read_only_start(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  return filesystem.damaged_ranks == std::set<store::Rank>{0} && has_read_only_header(job);
}

bool is_root_rank_read_only(const job::RecoveryJob& job) {
  return has_read_only_header(job) || job.get_engine_job().get_value(kNeedsRestartValue) == "1";
}

// The command names the daemon by its global id, so a coordinator that was frozen fails no later one.
void make_root_rank_writable(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  if (!is_root_rank_read_only(job)) return;
  coordinator.set_value(kNeedsRestartValue, "1");
  write_valid_header(coordinator, job);
  const auto daemon_id = deserialize<uint64_t>(coordinator.memoize_value(kDaemonValue, [&] {
    return serialize(get_root_daemon_id(require_preconditions(job, Action::kAwaitMds)));
  }));
  spdlog::info("restarting rank 0, which was read-only during the registration of ranks");
  while (true) {
    const store::FilesystemInfo filesystem = require_preconditions(job, Action::kAwaitMds);
    if (daemon_id != 0 && get_root_daemon_id(filesystem) == daemon_id) {
      admin::require_capability(admin::kMonitorCapability,
                                [&] { job.get_backend().cluster.fail_mds(daemon_id); });
    } else if (filesystem.are_all_ranks_active()) {
      break;
    }
    coordinator.wait_with_reason("rank 0 to restart", kPollInterval);
  }
  coordinator.set_value(kNeedsRestartValue, "0");
}

}  // namespace nsrebuild::recovery
