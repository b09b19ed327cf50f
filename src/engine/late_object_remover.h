// A process that was paused or cut off can create objects of a job after the job's deletion has listed them.
#pragma once

#include <deque>
#include <mutex>

#include "engine/job_object.h"

namespace nsrebuild::engine {

// Forwards to the store of a job, and remembers each object that a write may have created in the job's
// namespace. A deletion lists the objects after it has marked the control record. So it covers every write
// that ended before a read of an unmarked record began, and the destructor removes the other objects.
class LateObjectRemover : public store::ObjectStore {
 public:
  explicit LateObjectRemover(JobContext context) : context_(std::move(context)) {}
  ~LateObjectRemover() override;

  // Like engine::read_control. Not for concurrent calls.
  Control read_control();

  std::vector<store::WriteResult> write_batch(std::span<const store::WriteRequest> requests) override;

  void list_objects(store::PoolId pool, store::HashRange range,
                    const std::function<bool(store::ListPage&)>& consume) override {
    context_.store.list_objects(pool, range, consume);
  }
  std::vector<store::ReadResult> read_batch(std::span<const store::ReadRequest> requests) override {
    return context_.store.read_batch(requests);
  }
  std::unique_ptr<store::Watch> watch_object(const store::ObjectId& object,
                                             std::function<void(std::string_view)> on_notify) override {
    return context_.store.watch_object(object, std::move(on_notify));
  }
  void notify_watchers(const store::ObjectId& object, std::string_view payload) override {
    context_.store.notify_watchers(object, payload);
  }

 private:
  void record_writes(std::span<const store::WriteRequest> requests);

  const JobContext context_;
  std::mutex mutex_;
  std::deque<std::string> object_names_;  // In the order in which their writes ended.
};

}  // namespace nsrebuild::engine
