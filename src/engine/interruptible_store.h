// Makes code that only does I/O stop at its next store operation.
#pragma once

#include <atomic>

#include "engine/job.h"

namespace nsrebuild::engine {

// Forwards to another store, counts the operations, and throws Interrupted once `is_interrupted` is set.
class InterruptibleStore : public store::ObjectStore {
 public:
  InterruptibleStore(store::ObjectStore& store, const std::atomic<bool>& is_interrupted)
      : store_(store), is_interrupted_(is_interrupted) {}

  uint64_t get_operation_count() const { return operation_count_; }

  void list_objects(store::PoolId pool, store::HashRange range,
                    const std::function<bool(store::ListPage&)>& consume) override {
    begin_operations(1).list_objects(pool, range, consume);
  }
  std::vector<store::ReadResult> read_batch(std::span<const store::ReadRequest> requests) override {
    return begin_operations(requests.size()).read_batch(requests);
  }
  std::vector<store::WriteResult> write_batch(std::span<const store::WriteRequest> requests) override {
    return begin_operations(requests.size()).write_batch(requests);
  }
  std::unique_ptr<store::Watch> watch_object(const store::ObjectId& object,
                                             std::function<void(std::string_view)> on_notify) override {
    return begin_operations(1).watch_object(object, std::move(on_notify));
  }
  void notify_watchers(const store::ObjectId& object, std::string_view payload) override {
    begin_operations(1).notify_watchers(object, payload);
  }

 private:
  store::ObjectStore& begin_operations(uint64_t count) {
    if (is_interrupted_) throw Interrupted();
    operation_count_ += count;
    return store_;
  }

  store::ObjectStore& store_;
  const std::atomic<bool>& is_interrupted_;
  std::atomic<uint64_t> operation_count_ = 0;
};

}  // namespace nsrebuild::engine
