#include "transaction/write_log.h"

#include <fmt/format.h>

#include "base/errno_error.h"
#include "job/own_writes.h"
#include "store/omap_paging.h"

namespace nsrebuild::transaction {
namespace {

constexpr uint32_t kLogFormatVersion = 2;
constexpr std::string_view kSlotPrefix = "log/";
constexpr std::string_view kModifiedPrefix = "modified/";
constexpr std::string_view kTruncatedPrefix = "truncated/";
constexpr char kReservedInodeCountKey[] = "reserved_inode_count";
constexpr uint64_t kInodeReservationSize = 1024;

std::string format_slot_key(size_t slot) { return fmt::format("{}{}", kSlotPrefix, slot); }

std::string format_truncated_key(InodeNumber inode) { return fmt::format("{}{:x}", kTruncatedPrefix, inode); }

// No other transaction has the directories of a logged one, so a conflict is the write of another program.
bool apply_logged_transaction(const job::FilesystemWriter& writer, const TransactionRecord& record) {
  return apply_transaction(writer, record, [&](const store::ObjectId& object) {
    writer.check_precondition();
    job::record_outside_write(writer.get_job(), object);
  });
}

}  // namespace

std::vector<std::string> replay_write_log(const job::FilesystemWriter& writer, bool has_mds_run) {
  const job::RecoveryJob& job = writer.get_job();
  std::vector<std::string> keys;
  store::for_each_omap_entry(
      job.get_store(), job.get_control_object().get_object_id(), kSlotPrefix,
      [&](const std::string& key, std::string_view value) {
        if (const uint64_t version = consume_varint(value); version == 0 || version > kLogFormatVersion) {
          throw Error(fmt::format("the mount's log has format version {}; expected 1 to {}", version,
                                  kLogFormatVersion));
        }
        auto record = deserialize<TransactionRecord>(value);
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
  has_orphans = std::erase_if(directories, tree::is_orphan_directory) > 0;
  return directories;
}

bool may_have_removed_object(const job::RecoveryJob& job, const store::ObjectId& object) {
  const cephfs::ObjectId id = cephfs::parse_object_name(object.name).value();
  const store::ReadRequest request{.object = job.get_control_object().get_object_id(),
                                   .omap_keys = {format_truncated_key(id.inode)}};
  return id.index > 0 && !job.get_store().read_object(request).omap.empty();
}

WriteLog::WriteLog(std::shared_ptr<publish::PlanReader> plan, MountLease& lease)
    : store_(lease.get_job().get_store()), plan_(std::move(plan)), lease_(lease) {
  const store::ObjectId control_object = lease_.make_guarded_write().object;
  write_control_keys({}, replay_write_log(lease_.get_writer()));
  const store::ReadResult result =
      store_.read_object({.object = control_object, .omap_keys = {kReservedInodeCountKey}});
  if (!result.omap.empty()) allocated_count_ = reserved_count_ = deserialize<uint64_t>(result.omap[0].second);
  if (const auto value = lease_.get_job().get_engine_job().get_value(job::kScanBaselineValue))
    baseline_ = deserialize<scan::PoolBaseline>(*value);
}

void WriteLog::complete_pending(const std::function<void(const TransactionRecord&)>& on_applied) {
  const std::lock_guard lock(pending_mutex_);
  for (auto pending = pending_.begin(); pending != pending_.end(); pending = pending_.erase(pending)) {
    log_transaction(pending->first, pending->second);
    finish_transaction(pending->first, pending->second);
    on_applied(pending->second);
  }
}

bool WriteLog::has_pending_transactions() {
  const std::lock_guard lock(pending_mutex_);
  return !pending_.empty();
}

void WriteLog::lock_objects(InodeNumber inode, uint64_t index) {
  const cephfs::InodeRange& created = plan_->get_summary().mount_inodes;
  if (inode - created.start < created.length || locked_objects_.find_value({inode, index})) return;
  std::map<store::ObjectId, std::vector<plan::ObjectChange>> parts_by_object;
  plan_->read_changes(inode, index, [&](plan::ObjectChange& change) {
    parts_by_object[change.object].push_back(std::move(change));
  });
  for (const auto& [object, parts] : parts_by_object) {
    record_client_writes();
    lock_object(lease_, parts);
  }
  locked_objects_.insert_value({inode, index}, true);
}

void WriteLog::detect_outside_write(InodeNumber inode, uint64_t index, const store::ObjectId& object,
                                    const store::ReadResult& result) {
  if (!result.exists) return job::record_outside_write(lease_.get_job(), object);
  if (!baseline_ || job::has_own_mtime(result.mtime_ns) ||
      !scan::is_written_since(*baseline_, object, result))
    return;
  const store::PoolId metadata_pool = lease_.get_job().get_parameters().settings.metadata_pool;
  bool is_published = false;
  plan_->read_changes(inode, index, [&](const plan::ObjectChange& change) {
    is_published |=
        change.object == object && job::has_published_mtime(change, result.mtime_ns, metadata_pool);
  });
  if (!is_published) job::record_outside_write(lease_.get_job(), object);
}

InodeNumber WriteLog::allocate_inode() {
  const cephfs::InodeRange& range = plan_->get_summary().mount_inodes;
  const std::lock_guard lock(allocation_mutex_);
  if (allocated_count_ >= range.length) throw ErrnoError(ENOSPC);
  if (allocated_count_ == reserved_count_) {
    write_control_keys({{kReservedInodeCountKey, serialize(reserved_count_ + kInodeReservationSize)}});
    reserved_count_ += kInodeReservationSize;
  }
  return range.start + allocated_count_++;
}

void WriteLog::commit_transaction(size_t slot, const TransactionRecord& record) {
  record_client_writes();
  try {
    log_transaction(slot, record);
    if (finish_transaction(slot, record)) return;
  } catch (const store::StoreError& error) {
    const std::lock_guard lock(pending_mutex_);
    pending_.emplace(slot, record);
    throw InterruptedWriteError(error);
  }
  throw InterruptedWriteError(
      LeaseLostError("another process wrote to a directory that this mount was changing"));
}

bool WriteLog::finish_transaction(size_t slot, const TransactionRecord& record) {
  bool is_applied = false;
  try {
    is_applied = apply_logged_transaction(lease_.get_writer(), record);
  } catch (const Error& error) {
    if (error.get_exit_code() != ExitCode::kRefused) throw;
    throw InterruptedWriteError(LeaseLostError(error.what()));
  }
  // If the lease is lost by now, the next holder finds the transaction applied.
  store::WriteRequest request = lease_.make_guarded_write();
  request.remove_omap_keys = {format_slot_key(slot)};
  store_.write_object(request);
  return is_applied;
}

void WriteLog::record_client_writes() {
  if (has_recorded_writes_) return;
  lease_.record_client_writes();
  has_recorded_writes_ = true;
}

void WriteLog::write_control_keys(std::map<std::string, std::string> values,
                                  std::vector<std::string> removed_keys) {
  store::WriteRequest request = lease_.make_guarded_write();
  request.set_omap = std::move(values);
  request.remove_omap_keys = std::move(removed_keys);
  if (!store_.write_object(request).applied)
    throw LeaseLostError("its write lease was revoked or taken over");
}

void WriteLog::log_transaction(size_t slot, const TransactionRecord& record) {
  std::map<std::string, std::string> values{
      {format_slot_key(slot), serialize(kLogFormatVersion) + serialize(record)}};
  for (const InodeNumber directory : record.modified_directories) {
    values.emplace(fmt::format("{}{:x}", kModifiedPrefix, directory), serialize(directory));
  }
  if (record.truncation) values.emplace(format_truncated_key(record.truncation->inode), "");
  write_control_keys(std::move(values));
}

}  // namespace nsrebuild::transaction
