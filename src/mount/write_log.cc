#include "mount/write_log.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cephfs/backtrace.h"
#include "mount/errno_error.h"
#include "mount/outside_write.h"
#include "publish/object_lock.h"
#include "store/omap_paging.h"

namespace nsrebuild::mount {
namespace {

constexpr uint32_t kLogFormatVersion = 2;
constexpr std::string_view kSlotPrefix = "log/";
constexpr std::string_view kModifiedPrefix = "modified/";
constexpr std::string_view kTruncationPrefix = "truncation/";
constexpr char kReservedInodeCountKey[] = "reserved_inode_count";
constexpr char kLastWriteIdKey[] = "last_write_id";
constexpr std::chrono::seconds kSpaceCheckInterval{1};
constexpr uint64_t kInodeReservationSize = 1024;

struct ScheduledTruncation {
  InodeNumber inode = 0;
  InodeNumber parent = 0;
  std::string name;
  NSREBUILD_FIELDS(inode, parent, name)
};

std::string format_slot_key(size_t slot) { return fmt::format("{}{}", kSlotPrefix, slot); }

std::string format_modified_key(InodeNumber directory) {
  return fmt::format("{}{:x}", kModifiedPrefix, directory);
}

std::string encode_record(const TransactionRecord& record) {
  return serialize(kLogFormatVersion) + serialize(record);
}

// No other transaction has the directories of a logged one, so a conflict is the write of another program. It
// may have kept the object's mtime, by which other such writes are found.
bool apply_logged_transaction(const job::FilesystemWriter& writer, const TransactionRecord& record) {
  return apply_transaction(writer, record, [&](const store::ObjectId& object) {
    writer.check_precondition();
    record_outside_write(writer.get_job(), object);
  });
}

// A mount of release 0.2.0 logged truncations from any stored size, which may be corrupt.
void limit_truncation(const job::RecoveryJob& job, Truncation& truncation) {
  const uint64_t max_file_size =
      job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name).max_file_size;
  if (truncation.old_size <= max_file_size || is_bounded_range(truncation)) return;
  spdlog::warn("inode {:#x} is truncated from max_file_size ({}) instead of its former size of {} bytes",
               truncation.inode, max_file_size, truncation.old_size);
  truncation.old_size = max_file_size;
}

}  // namespace

void for_each_logged_transaction(
    const job::RecoveryJob& job,
    const std::function<void(const std::string& key, TransactionRecord)>& consume) {
  store::for_each_omap_entry(
      job.get_store(), job.get_control_object().get_object_id(), kSlotPrefix,
      [&](const std::string& key, std::string_view value) {
        if (const uint64_t version = consume_varint(value); version == 0 || version > kLogFormatVersion) {
          throw Error(fmt::format("the mount's log has format version {}; expected 1 to {}", version,
                                  kLogFormatVersion));
        }
        consume(key, deserialize<TransactionRecord>(value));
      });
}

std::vector<std::string> replay_write_log(const job::FilesystemWriter& writer, bool has_mds_run) {
  const job::RecoveryJob& job = writer.get_job();
  std::vector<std::string> keys;
  for_each_logged_transaction(job, [&](const std::string& key, TransactionRecord record) {
    if (record.truncation) limit_truncation(job, *record.truncation);
    if (has_mds_run) {
      record.truncation.reset();
      record.prior_entries.clear();
      std::erase_if(record.steps, [&](const WriteStep& step) {
        return !step.require_version && step.object.pool != job.get_location().pool;
      });
    }
    apply_logged_transaction(writer, record);
    keys.push_back(key);
  });
  return keys;
}

std::vector<InodeNumber> read_modified_directories(store::ObjectReader& store,
                                                   const store::ObjectId& control_object, bool& has_orphans) {
  std::vector<InodeNumber> directories;
  store::for_each_omap_entry(store, control_object, kModifiedPrefix,
                             [&](const std::string&, std::string_view value) {
                               directories.push_back(deserialize<InodeNumber>(value));
                             });
  has_orphans = std::erase_if(directories, is_orphan_directory) > 0;
  return directories;
}

bool is_modified_directory(store::ObjectReader& store, const store::ObjectId& control_object,
                           InodeNumber directory) {
  return !store.read_object({.object = control_object, .omap_keys = {format_modified_key(directory)}})
              .omap.empty();
}

std::map<InodeNumber, cephfs::Backpointer> read_scheduled_truncations(const job::RecoveryJob& job) {
  std::map<InodeNumber, cephfs::Backpointer> links;
  store::for_each_omap_entry(job.get_store(), job.get_control_object().get_object_id(), kTruncationPrefix,
                             [&](const std::string&, std::string_view value) {
                               const auto truncation = deserialize<ScheduledTruncation>(value);
                               links[truncation.inode] = {truncation.parent, truncation.name};
                             });
  return links;
}

void detect_lost_orphans(const job::RecoveryJob& job, InodeNumber directory) {
  const store::ObjectId object = get_orphan_directory_object(job.get_location(), directory);
  if (is_modified_directory(job.get_store(), job.get_control_object().get_object_id(), directory) &&
      !job.get_store().read_object({object}).exists) {
    record_lost_object(job.get_control_object(), object);
  }
}

std::vector<std::string> read_logged_backtraces(const job::RecoveryJob& job, InodeNumber inode) {
  std::vector<std::string> backtraces;
  const std::string object_name = cephfs::format_object_name(inode, 0);
  for_each_logged_transaction(job, [&](const std::string& /*key*/, const TransactionRecord& record) {
    for (const WriteStep& step : record.steps) {
      const auto found = step.set_xattrs.find(cephfs::kBacktraceXattr);
      if (step.object.name == object_name && found != step.set_xattrs.end())
        backtraces.push_back(found->second);
    }
  });
  return backtraces;
}

std::string read_last_write_id(const job::RecoveryJob& job) {
  const store::ReadResult result = job.get_store().read_object(
      {.object = job.get_control_object().get_object_id(), .omap_keys = {kLastWriteIdKey}});
  return result.omap.empty() ? "" : result.omap.front().second;
}

WriteLog::WriteLog(std::shared_ptr<Plan> plan, publish::MountLease& lease)
    : store_(lease.get_job().get_store()),
      plan_(std::move(plan)),
      lease_(lease),
      detect_outside_write_(make_outside_write_detector(lease.get_job(), plan_)) {
  lease_.set_data_inspector(detect_outside_write_);
  const store::ObjectId control_object = lease_.make_guarded_write().object;
  write_control_keys({}, replay_write_log(lease_.get_writer()));
  const store::ReadResult result =
      store_.read_object({.object = control_object, .omap_keys = {kReservedInodeCountKey}});
  if (!result.omap.empty()) allocated_count_ = reserved_count_ = deserialize<uint64_t>(result.omap[0].second);
}

void WriteLog::complete_transaction(size_t slot, const TransactionRecord& record) {
  log_transaction(slot, record);
  finish_transaction(slot, record);
}

bool WriteLog::has_pending_truncations() {
  const std::lock_guard lock(truncations_mutex_);
  return !truncations_.empty();
}

void WriteLog::lock_objects(InodeNumber inode, uint64_t index) {
  if (plan_->is_mount_inode(inode) || locked_objects_.find_value({inode, index})) return;
  std::map<store::ObjectId, std::vector<plan::ObjectChange>> parts_by_object;
  plan_->read_changes(inode, index, [&](plan::ObjectChange& change) {
    parts_by_object[change.object].push_back(std::move(change));
  });
  for (const auto& [object, parts] : parts_by_object) {
    record_client_writes();
    publish::lock_object(lease_, parts);
  }
  locked_objects_.insert_value({inode, index}, true);
}

InodeNumber WriteLog::allocate_inode() {
  const cephfs::InodeRange& range = plan_->get_summary().mount_inodes;
  const std::lock_guard lock(allocation_mutex_);
  if (allocated_count_ >= range.length) throw ErrnoError(ENOSPC);
  if (allocated_count_ == reserved_count_) {
    require_free_space();
    write_control_keys({{kReservedInodeCountKey, serialize(reserved_count_ + kInodeReservationSize)}});
    reserved_count_ += kInodeReservationSize;
  }
  return range.start + allocated_count_++;
}

void WriteLog::commit_transaction(size_t slot, const TransactionRecord& record) {
  record_client_writes();
  // Creating an orphan directory again would hide its loss.
  for (const InodeNumber directory : record.modified_directories) {
    if (is_orphan_directory(directory) && std::ranges::any_of(record.steps, &WriteStep::require_absent))
      detect_lost_orphans(lease_.get_job(), directory);
  }
  bool is_logged = false;
  try {
    log_transaction(slot, record);
    is_logged = true;
    forget_truncation(record.extended_inode);
    if (run_with_unknown_outcome([&] { return finish_transaction(slot, record); })) return;
  } catch (const store::StoreError& error) {
    if (!is_logged && is_refused_write(error)) throw;
    forget_truncation(record.extended_inode);
    throw InterruptedWriteError(error);
  }
  throw InterruptedWriteError(
      LeaseLostError("another process wrote to a directory that this mount was changing"));
}

void WriteLog::begin_extension(const Truncation& rollback) {
  add_truncation(rollback);
  log_transaction(rollback.inode, {.truncation = rollback});
}

void WriteLog::cut_file_objects(InodeNumber inode) {
  std::unique_lock lock(truncations_mutex_);
  const auto found = truncations_.find(inode);
  if (found == truncations_.end()) return;
  const TransactionRecord rollback{.truncation = found->second};
  lock.unlock();
  finish_transaction(inode, rollback);
  forget_truncation(inode);
}

store::WriteRequest WriteLog::make_log_write() {
  store::WriteRequest request = lease_.make_guarded_write();
  request.set_omap[kLastWriteIdKey] = fmt::format("{}.{}", lease_.get_lease_id(), ++log_write_count_);
  return request;
}

void WriteLog::add_truncation(const Truncation& truncation) {
  const std::lock_guard lock(truncations_mutex_);
  truncations_.insert_or_assign(truncation.inode, truncation);
}

void WriteLog::forget_truncation(InodeNumber inode) {
  const std::lock_guard lock(truncations_mutex_);
  truncations_.erase(inode);
}

bool WriteLog::finish_transaction(size_t slot, TransactionRecord record) {
  const std::optional<Truncation> deferred =
      record.defers_truncation ? std::exchange(record.truncation, std::nullopt) : std::nullopt;
  bool is_applied = false;
  try {
    is_applied = apply_logged_transaction(lease_.get_writer(), record);
  } catch (const Error& error) {
    if (error.get_exit_code() != ExitCode::kRefused) throw;
    throw InterruptedWriteError(LeaseLostError(error.what()));
  }
  // If the lease is lost by now, the next holder finds the transaction applied.
  store::WriteRequest request = make_log_write();
  request.remove_omap_keys = {format_slot_key(slot)};
  if (deferred && is_applied) {
    add_truncation(*deferred);
    request.set_omap[format_slot_key(deferred->inode)] = encode_record({.truncation = deferred});
  }
  store_.write_object(request);
  return is_applied;
}

// A full pool refuses only a write that adds bytes. It accepts the log's keys until an OSD reaches
// osd_failsafe_full_ratio, and that OSD then drops them without a reply.
void WriteLog::require_free_space() {
  const std::lock_guard lock(space_mutex_);
  const engine::Duration now = lease_.get_job().get_backend().runtime.get_monotonic_time();
  if (space_confirmed_at_ && now - *space_confirmed_at_ < kSpaceCheckInterval) return;
  store::WriteRequest probe = lease_.make_guarded_write();
  for (const uint64_t size : {0, 1}) {
    probe.truncate_size = size;
    store_.write_object(probe);
  }
  space_confirmed_at_ = now;
}

void WriteLog::record_client_writes() {
  require_free_space();
  if (has_recorded_writes_) return;
  lease_.record_client_writes();
  has_recorded_writes_ = true;
}

void WriteLog::write_control_keys(std::map<std::string, std::string> values,
                                  std::vector<std::string> removed_keys) {
  store::WriteRequest request = make_log_write();
  request.set_omap.merge(values);
  request.remove_omap_keys = std::move(removed_keys);
  // A full pool accepts new omap keys either way, but only a forced write stops at osd_failsafe_full_ratio.
  request.ignores_full_flag = true;
  if (!store_.write_object(request).applied)
    throw LeaseLostError("its write lease was revoked or taken over");
}

void WriteLog::log_transaction(size_t slot, const TransactionRecord& record) {
  std::map<std::string, std::string> values{{format_slot_key(slot), encode_record(record)}};
  for (const InodeNumber directory : record.modified_directories) {
    values.emplace(format_modified_key(directory), serialize(directory));
  }
  std::vector<std::string> removed_keys;
  if (record.extended_inode != 0) removed_keys.push_back(format_slot_key(record.extended_inode));
  for (const auto& [inode, link] : record.scheduled_truncations) {
    const std::string key = fmt::format("{}{:x}", kTruncationPrefix, inode);
    if (link) {
      values[key] = serialize(ScheduledTruncation{inode, link->parent, link->name});
    } else {
      removed_keys.push_back(key);
    }
  }
  write_control_keys(std::move(values), std::move(removed_keys));
}

}  // namespace nsrebuild::mount
