// A process that was paused or cut off can create objects of a job after the job's deletion has listed them.
#pragma once

#include <deque>
#include <mutex>

#include "engine/state/job_object.h"
#include "store/forwarding_store.h"

namespace nsrebuild::engine {

// Forwards to the store of a job, and remembers each object that a write may have created in the job's
// namespace. A deletion lists the objects after it has marked the control record. So it covers every write
// that ended before a read of an unmarked record began, and the destructor removes the other objects.
class LateObjectRemover : public store::ForwardingStore {
 public:
  explicit LateObjectRemover(JobContext context)
      : ForwardingStore(context.store), context_(std::move(context)) {}
  ~LateObjectRemover() override;

  // Like engine::read_control. Not for concurrent calls.
  Control read_control();

  std::vector<store::WriteResult> write_batch(std::span<const store::WriteRequest> requests) override;

 private:
  std::unique_ptr<store::OperationQueue> create_queue(const std::function<void()>& on_ready) override;
  void record_writes(std::span<const store::WriteRequest> requests);

  const JobContext context_;
  std::mutex mutex_;
  std::deque<store::ObjectId> objects_;  // In the order in which their writes ended.
};

}  // namespace nsrebuild::engine
