#include "engine/state/late_object_remover.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <set>

namespace nsrebuild::engine {

LateObjectRemover::~LateObjectRemover() {
  if (objects_.empty()) return;
  try {
    // The versions are read first, so that the guards fail if a later job in this namespace writes an object.
    std::vector<store::ReadRequest> reads;
    for (const store::ObjectId& object : std::set(objects_.begin(), objects_.end()))
      reads.push_back({.object = object});
    const std::vector<store::ReadResult> objects = context_.store.read_batch(reads);
    const auto control = read_job_key<Control>(context_, kControlKey);
    if (control && !control->is_deleted) return;
    std::vector<store::WriteRequest> removals;
    for (auto read = reads.begin(); const store::ReadResult& object : objects) {
      const store::ObjectId& id = (read++)->object;
      if (object.exists)
        removals.push_back({.object = id, .require_version = object.version, .remove = true});
    }
    context_.store.write_batch(removals);
  } catch (const std::exception& exception) {
    spdlog::debug("cannot check for objects of a deleted job: {}", exception.what());
  }
}

Control LateObjectRemover::read_control() {
  std::unique_lock lock(mutex_);
  const auto earlier_write_count = std::ssize(objects_);
  lock.unlock();
  Control control = engine::read_control(context_);
  lock.lock();
  if (!control.is_deleted) objects_.erase(objects_.begin(), objects_.begin() + earlier_write_count);
  return control;
}

std::vector<store::WriteResult> LateObjectRemover::write_batch(
    std::span<const store::WriteRequest> requests) {
  const absl::Cleanup record = [&] { record_writes(requests); };
  return context_.store.write_batch(requests);
}

std::unique_ptr<store::OperationQueue> LateObjectRemover::create_queue(
    const std::function<void()>& on_ready) {
  std::unique_ptr<store::OperationQueue> queue = open_target_queue(on_ready);
  queue->add_write_observer([this](const store::WriteRequest& request) { record_writes({&request, 1}); });
  return queue;
}

void LateObjectRemover::record_writes(std::span<const store::WriteRequest> requests) {
  const std::lock_guard lock(mutex_);
  for (const store::WriteRequest& request : requests) {
    const bool may_create = !request.remove && !request.require_exists && !request.require_version &&
                            request.require_omap.empty();
    if (may_create && request.object.rados_namespace == context_.location.rados_namespace)
      objects_.push_back(request.object);
  }
}

}  // namespace nsrebuild::engine
