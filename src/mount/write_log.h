// The redo log of the writing mount, in the omap of the job's control object. Thread-safe.
//
// A transaction is logged by a write that applies only while the lease is held, and is applied afterwards.
// The next lease holder, or reopening, applies the logged transactions again. Each directory lock has one log
// slot, which is cleared before its transaction is acknowledged. A file with data beyond its size has a slot
// of its own, whose number is that of its inode.
#pragma once

#include "mount/errno_error.h"
#include "mount/plan.h"
#include "mount/transaction.h"
#include "publish/mount_lease.h"

namespace nsrebuild::mount {

class LeaseLostError : public Error {
 public:
  using Error::Error;
};

// Throws Error at a record that is undecodable or of an unknown format.
void for_each_logged_transaction(
    const job::RecoveryJob& job,
    const std::function<void(const std::string& key, TransactionRecord)>& consume);

// Applies the logged transactions. Returns the keys of their slots, which the caller must remove before any
// other write to the filesystem. With `has_mds_run`, it omits the writes that could overwrite a client's.
std::vector<std::string> replay_write_log(const job::FilesystemWriter& writer, bool has_mds_run = false);

// Returns every directory that a mount has modified, except orphan directories. `has_orphans` receives
// whether one of those was modified.
std::vector<InodeNumber> read_modified_directories(store::ObjectReader& store,
                                                   const store::ObjectId& control_object, bool& has_orphans);

bool is_modified_directory(store::ObjectReader& store, const store::ObjectId& control_object,
                           InodeNumber directory);

// Returns the files that a mount has stored with a truncate_from, and the primary dentry that each had then.
std::map<InodeNumber, cephfs::Backpointer> read_scheduled_truncations(const job::RecoveryJob& job);

// Makes `job` stale if the orphan directory `directory` was written and is absent: hard links may lead to it.
void detect_lost_orphans(const job::RecoveryJob& job, InodeNumber directory);

// Returns the encoded backtraces of `inode` that logged transactions write.
std::vector<std::string> read_logged_backtraces(const job::RecoveryJob& job, InodeNumber inode);

// Returns text that changes with each write to the log of `job`: before and after each transaction.
std::string read_last_write_id(const job::RecoveryJob& job);

class WriteLog {
 public:
  // Completes the transactions of the previous holder.
  WriteLog(std::shared_ptr<Plan> plan, publish::MountLease& lease);

  // Logs and applies again a transaction that an error has interrupted.
  void complete_transaction(size_t slot, const TransactionRecord& record);
  bool has_pending_truncations();
  // Takes an object `<inode>.<index>` over from the publisher.
  void lock_objects(InodeNumber inode, uint64_t index);
  // Call it before a dirfrag or base inode is written. The lease's writer calls it for data objects.
  const job::InspectFunction& get_outside_write_detector() const { return detect_outside_write_; }
  // Never returns a number twice, across mounts. Throws ENOSPC when the plan's range is exhausted.
  InodeNumber allocate_inode();
  // Requires the lock with the stripe `slot`. After InterruptedWriteError<store::StoreError>, call
  // complete_transaction before the next use of `slot`.
  void commit_transaction(size_t slot, const TransactionRecord& record);

  // Call it before data is written beyond a file's size. Until a transaction with that `extended_inode` is
  // logged, a replay applies `rollback`.
  void begin_extension(const Truncation& rollback);
  // Applies the rollback of the unfinished extension of `inode`, or its deferred truncation, if it has one.
  // Call it before the file's data or size changes again.
  void cut_file_objects(InodeNumber inode);
  // Call it before each write to the filesystem. Throws StoreError if the state pool is full. Otherwise it
  // disables `undo`.
  void record_client_writes();

 private:
  void require_free_space();
  // Like MountLease::make_guarded_write, with a new value for read_last_write_id.
  store::WriteRequest make_log_write();
  void add_truncation(const Truncation& truncation);
  void forget_truncation(InodeNumber inode);
  void write_control_keys(std::map<std::string, std::string> values,
                          std::vector<std::string> removed_keys = {});
  void log_transaction(size_t slot, const TransactionRecord& record);
  // Applies the transaction in `slot`, and clears the slot. Returns the result of apply_transaction.
  bool finish_transaction(size_t slot, TransactionRecord record);

  store::ObjectStore& store_;
  std::shared_ptr<Plan> plan_;
  publish::MountLease& lease_;
  job::InspectFunction detect_outside_write_;
  std::atomic<bool> has_recorded_writes_ = false;
  std::atomic<uint64_t> log_write_count_ = 0;
  std::mutex space_mutex_;
  std::optional<engine::Duration> space_confirmed_at_;
  BoundedCache<std::pair<InodeNumber, uint64_t>, bool> locked_objects_{8 << 20};

  std::mutex truncations_mutex_;
  std::map<InodeNumber, Truncation> truncations_;

  std::mutex allocation_mutex_;
  uint64_t allocated_count_ = 0;
  uint64_t reserved_count_ = 0;
};

// Runs a step of an operation that may already have taken effect, so that no error reads as a refusal.
template <class Step>
auto run_with_unknown_outcome(const Step& step) {
  try {
    return step();
  } catch (const store::StoreError& error) {
    throw InterruptedWriteError(error);
  } catch (const ErrnoError&) {
    throw InterruptedWriteError(ErrnoError(EIO));
  } catch (const Error& error) {
    throw InterruptedWriteError(LeaseLostError(error.what()));
  }
}

}  // namespace nsrebuild::mount
