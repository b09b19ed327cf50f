// The losses of one file's buffered writes, and which of them each handle has reported. Thread-safe.
#pragma once

#include <cstdint>
#include <exception>
#include <mutex>
#include <utility>

namespace nsrebuild::mount {

class WriteErrors {
 public:
  // The numbers of losses that a handle does not report again.
  struct Cursor {
    uint64_t write_count = 0;
    uint64_t sync_count = 0;
  };

  // An earlier loss that no fsync has reported goes to the new handle's fsync, but not to its write or close.
  Cursor make_cursor() {
    const std::lock_guard lock(mutex_);
    return {loss_count_, synced_count_};
  }

  void record_loss(std::exception_ptr error) {
    const std::lock_guard lock(mutex_);
    ++loss_count_;
    last_error_ = std::move(error);
  }

  // For a file that has been emptied: the lost writes would be gone in any case.
  void forget_losses() {
    const std::lock_guard lock(mutex_);
    synced_count_ = loss_count_;
  }

  // Each of these throws the latest loss that the call has to report.
  void report_to_write(Cursor& cursor) {
    const std::lock_guard lock(mutex_);
    if (std::exchange(cursor.write_count, loss_count_) != loss_count_) std::rethrow_exception(last_error_);
  }

  void report_to_sync(Cursor& cursor) {
    const std::lock_guard lock(mutex_);
    cursor.write_count = synced_count_ = loss_count_;
    if (std::exchange(cursor.sync_count, loss_count_) != loss_count_) std::rethrow_exception(last_error_);
  }

  // It leaves `cursor` unchanged, because nobody sees the result for a duplicate that an exec or exit closes.
  void report_to_close(const Cursor& cursor) {
    const std::lock_guard lock(mutex_);
    if (cursor.write_count != loss_count_) std::rethrow_exception(last_error_);
  }

 private:
  std::mutex mutex_;  // Also guards the cursors.
  uint64_t loss_count_ = 0;
  uint64_t synced_count_ = 0;
  std::exception_ptr last_error_;
};

}  // namespace nsrebuild::mount
