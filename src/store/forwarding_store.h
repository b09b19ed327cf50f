// The base class of every store that wraps another.
#pragma once

#include "store/operation_queue.h"

namespace nsrebuild::store {

// Forwards each call to `target`, which must outlive it. A wrapper overrides the methods that it changes.
// Its queues run each operation synchronously through those methods, unless it overrides create_queue.
class ForwardingStore : public ObjectStore {
 public:
  explicit ForwardingStore(ObjectStore& target) : ObjectStore(target.get_flow_control()), target_(target) {}

  void list_objects(PoolId pool, HashRange range, const std::function<bool(ListPage&)>& consume) override {
    begin_operations(1).list_objects(pool, range, consume);
  }
  std::vector<ReadResult> read_batch(std::span<const ReadRequest> requests) override {
    return begin_operations(requests.size()).read_batch(requests);
  }
  std::vector<WriteResult> write_batch(std::span<const WriteRequest> requests) override {
    return begin_operations(requests.size()).write_batch(requests);
  }
  std::unique_ptr<Watch> watch_object(const ObjectId& object,
                                      std::function<void(std::string_view)> on_notify) override {
    return begin_operations(1).watch_object(object, std::move(on_notify));
  }
  void notify_watchers(const ObjectId& object, std::string_view payload) override {
    begin_operations(1).notify_watchers(object, payload);
  }

 protected:
  ObjectStore& get_target() const { return target_; }

  // For create_queue. Its operations pass through check_operations, but not through read_batch or
  // write_batch.
  std::unique_ptr<OperationQueue> open_target_queue(const std::function<void()>& on_ready) {
    std::unique_ptr<OperationQueue> queue = begin_operations(0).open_queue(on_ready);
    queue->add_start_check([this](const ObjectId&, bool) { check_operations(1); });
    return queue;
  }

 private:
  // Runs before `count` operations are forwarded, and may throw.
  virtual void check_operations(uint64_t /*count*/) {}

  ObjectStore& begin_operations(uint64_t count) {
    check_operations(count);
    return target_;
  }

  ObjectStore& target_;
};

}  // namespace nsrebuild::store
