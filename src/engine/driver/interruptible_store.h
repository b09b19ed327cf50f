// Makes code that only does I/O stop at its next store operation.
#pragma once

#include <atomic>

#include "engine/job.h"
#include "store/forwarding_store.h"

namespace nsrebuild::engine {

// Forwards to another store, counts the operations, and throws Interrupted once `is_interrupted` is set.
class InterruptibleStore : public store::ForwardingStore {
 public:
  InterruptibleStore(store::ObjectStore& store, const std::atomic<bool>& is_interrupted)
      : ForwardingStore(store), is_interrupted_(is_interrupted) {}

  uint64_t get_operation_count() const { return operation_count_; }

 private:
  std::unique_ptr<store::OperationQueue> create_queue(const std::function<void()>& on_ready) override {
    return open_target_queue(on_ready);
  }

  void check_operations(uint64_t count) override {
    if (is_interrupted_) throw Interrupted();
    operation_count_ += count;
  }

  const std::atomic<bool>& is_interrupted_;
  std::atomic<uint64_t> operation_count_ = 0;
};

}  // namespace nsrebuild::engine
