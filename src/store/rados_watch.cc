#include "store/rados_watch.h"

#include <condition_variable>
#include <thread>

#include "base/text.h"
#include "store/placement.h"

namespace nsrebuild::store {
namespace {

class RadosWatch : public Watch, private librados::WatchCtx2 {
 public:
  RadosWatch(std::shared_ptr<RadosClientPool> clients, const ObjectId& object,
             std::function<void(std::string_view)> on_notify)
      : clients_(std::move(clients)),
        io_context_(clients_->get_first_client().get_io_context(object.pool, object.rados_namespace)),
        object_name_(object.name),
        on_notify_(std::move(on_notify)) {
    if (const int result = register_watch(); result < 0) {
      clients_->get_first_client().throw_osd_error(-result, "watch", escape_name(object.name), object.pool,
                                                   compute_position(object.rados_namespace, object.name));
    }
    renewal_thread_ = std::jthread([this](const std::stop_token& stop) { renew_after_errors(stop); });
  }

  ~RadosWatch() override {
    renewal_thread_.request_stop();
    renewal_thread_.join();
    unregister_watch();
    clients_->get_first_client().get_rados().watch_flush();
  }

 private:
  void handle_notify(uint64_t notify_id, uint64_t cookie, uint64_t /*notifier_id*/,
                     librados::bufferlist& payload) override {
    librados::bufferlist reply;
    io_context_.notify_ack(object_name_, notify_id, cookie, reply);
    on_notify_(payload.to_str());
  }

  void handle_error(uint64_t /*cookie*/, int /*error*/) override {
    const std::lock_guard lock(mutex_);
    needs_renewal_ = true;
    state_changed_.notify_one();
  }

  int register_watch() {
    uint64_t handle = 0;
    const int result = io_context_.watch2(object_name_, &handle, this);
    if (result == 0) handle_ = handle;
    return result;
  }

  void unregister_watch() {
    if (handle_) io_context_.unwatch2(*handle_);
    handle_.reset();
  }

  void renew_after_errors(const std::stop_token& stop) {
    constexpr std::chrono::seconds kRetryInterval{1};
    std::unique_lock lock(mutex_);
    while (state_changed_.wait(lock, stop, [this] { return needs_renewal_; }) && !stop.stop_requested()) {
      needs_renewal_ = false;
      lock.unlock();
      unregister_watch();
      const bool is_registered = register_watch() == 0;
      lock.lock();
      if (is_registered) continue;
      needs_renewal_ = true;
      state_changed_.wait_for(lock, stop, kRetryInterval, [] { return false; });
    }
  }

  const std::shared_ptr<RadosClientPool> clients_;
  librados::IoCtx& io_context_;
  const std::string object_name_;
  const std::function<void(std::string_view)> on_notify_;
  std::optional<uint64_t> handle_;
  std::mutex mutex_;
  std::condition_variable_any state_changed_;
  bool needs_renewal_ = false;
  std::jthread renewal_thread_;
};

}  // namespace

std::unique_ptr<Watch> start_rados_watch(std::shared_ptr<RadosClientPool> clients, const ObjectId& object,
                                         std::function<void(std::string_view)> on_notify) {
  return std::make_unique<RadosWatch>(std::move(clients), object, std::move(on_notify));
}

}  // namespace nsrebuild::store
