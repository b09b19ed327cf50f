#include "recovery/stopped_rank.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/preconditions.h"
#include "cephfs/journal.h"
#include "evidence/plausibility.h"
#include "publish/mds_interlock.h"
#include "recovery/job_preconditions.h"

namespace nsrebuild::recovery {
namespace {

constexpr std::string_view kWasStoppedValue = "root_rank_was_stopped";
constexpr std::chrono::milliseconds kPollInterval{50};
constexpr std::chrono::seconds kStandbyBlocklistDuration{60};

}  // namespace

// A blocklisted daemon restarts at its first read. If the monitors choose another one, the interlock stops
// that, which also logs an error and marks the rank damaged.
void fail_stopped_root_rank(engine::Coordinator& coordinator, const job::FilesystemWriter& writer) {
  const job::RecoveryJob& job = writer.get_job();
  store::Cluster& cluster = job.get_backend().cluster;
  if (cluster.get_filesystem(job.get_parameters().filesystem_name).in_ranks.empty())
    coordinator.set_value(kWasStoppedValue, "1");
  if (!coordinator.get_value(kWasStoppedValue)) return;
  while (true) {
    const store::FilesystemInfo filesystem = require_preconditions(job, Action::kAwaitFirstStart);
    const auto holder = filesystem.up_ranks.find(0);
    if (!filesystem.in_ranks.empty()) {
      const bool has_holder = holder != filesystem.up_ranks.end();
      if ((!has_holder && !filesystem.joinable) || filesystem.are_all_ranks_active() ||
          !job.holds_interlock())
        return;
      coordinator.confirm_lease();
      cluster.set_joinable(filesystem.name, false);
      // If this process was frozen before that command, its successor may have reopened the filesystem.
      if (!job.holds_interlock()) cluster.set_joinable(filesystem.name, true);
      if (has_holder)
        admin::require_capability(admin::kMonitorCapability,
                                  [&] { cluster.fail_mds(holder->second.global_id); });
      continue;
    }
    const std::string& address = filesystem.next_standby_address;
    if (!address.empty() && (!filesystem.joinable || filesystem.max_mds == 0)) {
      spdlog::info("rank 0 is stopped; restarting the daemon at {}, so that the next one replays", address);
      publish::hold_mds_interlock(writer);
      coordinator.confirm_lease();
      cluster.blocklist_addresses({&address, 1}, kStandbyBlocklistDuration);
      cluster.set_joinable(filesystem.name, true);
      continue;
    }
    coordinator.wait_with_reason(
        fmt::format("the stopped rank 0 to start{}",
                    address.empty() ? admin::describe_missing_daemons(filesystem) : ""),
        kPollInterval);
  }
}

// The header is saved lazily, so entries may follow its write_position.
bool has_empty_root_journal(const job::RecoveryJob& job) {
  const auto get_object = [&](uint64_t index) {
    return store::ObjectId{job.get_parameters().settings.metadata_pool, "",
                           cephfs::format_object_name(cephfs::get_journal_inode(0), index)};
  };
  const std::string bytes = job.get_store().read_object({get_object(0), store::ByteRange{}}).data;
  cephfs::JournalHeader header;
  if (!evidence::try_decode([&] { header = cephfs::decode_journal_header(bytes); }) ||
      header.expire_position != header.write_position)
    return false;
  const uint64_t object_size = header.layout.object_size;
  return job.get_store().read_object({get_object(header.write_position / object_size)}).size <=
         header.write_position % object_size;
}

}  // namespace nsrebuild::recovery
