// Reads and writes that complete out of order, each with its own result and timeout.
//
// A queue keeps at most kMaxInFlightCount operations in flight, and at most the window of each OSD at that
// OSD. An operation without a reply for kStallDuration counts against the window of its OSD only. So a slow
// or dead OSD delays no request for another. journal/store-windows.md has the measurements.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>

#include "store/object_store.h"

namespace nsrebuild::store {

class FlowControl;
class OperationChannel;

template <class Result>
struct Outcome {
  Result result;  // Meaningless if `error` is set.
  std::optional<StoreError> error;
};

struct OperationOptions {
  // Counted from the start. The operation then fails with ETIMEDOUT, and a write may still apply as
  // ObjectStore::write_batch describes. The store's own timeout applies too; describing that error may block
  // for seconds.
  std::optional<std::chrono::nanoseconds> timeout;
  // Called once, like the operation's callback, if its OSD has not replied within `slow_duration`.
  std::function<void()> on_slow;
  std::chrono::nanoseconds slow_duration{};
};

// Used by one thread, on which all callbacks run, within run_callbacks. A callback may start and cancel
// operations. Destroying the queue cancels its operations.
class OperationQueue {
 public:
  using OperationId = uint64_t;
  template <class Result>
  using Callback = std::function<void(Outcome<Result>)>;

  static constexpr uint32_t kMaxInFlightCount = 256;
  static constexpr std::chrono::seconds kStallDuration{1};
  static constexpr std::chrono::seconds kContinuationInterval{4};

  OperationQueue(std::unique_ptr<OperationChannel> channel, std::shared_ptr<FlowControl> flow_control);
  ~OperationQueue();

  // Operations run in no defined order, even on one object.
  OperationId start_read(ReadRequest request, Callback<ReadResult> callback, OperationOptions options = {});
  OperationId start_write(WriteRequest request, Callback<WriteResult> callback,
                          OperationOptions options = {});
  // The operation's callbacks do not run afterwards. A write counts as timed out. Ignores an ended operation.
  void cancel_operation(OperationId id);
  size_t count_pending_operations() const;

  // Returns once a callback has run, `max_wait` has passed, or no operation is pending. The result is the
  // delay after which it must be called again even without `on_ready`, and at most an hour.
  std::chrono::nanoseconds run_callbacks(std::chrono::nanoseconds max_wait = std::chrono::hours(1));
  // Runs callbacks until no operation is pending.
  void finish_operations();

  // ObjectStore's methods of the same names, for a queue without pending operations.
  std::vector<ReadResult> read_batch(std::span<const ReadRequest> requests);
  // `may_continue` is for a long batch of guarded writes, which a dead replica delays only in its own PGs. It
  // is called before a write is submitted more than kContinuationInterval after the start or its last call.
  // If it returns false, the remaining writes are not submitted, and so not applied. A write of such a batch
  // that has no reply for long is submitted once more, because its timeout would discard all results. Its
  // guard may then fail although it has been applied.
  std::vector<WriteResult> write_batch(std::span<const WriteRequest> requests,
                                       const std::function<bool()>& may_continue = {});
  void charge_operations(uint64_t count);

  // For a store that wraps another: `check` runs at the start of each operation, and may throw.
  void add_start_check(std::function<void(const ObjectId&, bool is_write)> check);
  // Likewise. `observe` runs when a submitted write has ended, failed or been cancelled, before its callback.
  void add_write_observer(std::function<void(const WriteRequest&)> observe);

 private:
  class State;
  const std::unique_ptr<State> state_;
};

}  // namespace nsrebuild::store
