#include "engine/runtime.h"

#include <malloc.h>
#include <pthread.h>
#include <sys/resource.h>

#include <condition_variable>
#include <mutex>
#include <random>
#include <thread>
#include <utility>

namespace nsrebuild::engine {
namespace {

class SystemThread : public Thread {
 public:
  explicit SystemThread(std::function<void()> body) : thread_(std::move(body)) {}

 private:
  std::jthread thread_;
};

class SystemEvent : public Event {
 public:
  void notify() override {
    const std::lock_guard lock(mutex_);
    is_set_ = true;
    condition_.notify_one();
  }

  void wait_for(Duration timeout) override {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, timeout, [this] { return is_set_; });
    is_set_ = false;
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_set_ = false;
};

class SystemMutex : public Mutex {
 public:
  void lock() override { mutex_.lock(); }
  void unlock() override { mutex_.unlock(); }

 private:
  std::mutex mutex_;
};

class SystemRuntime : public Runtime {
 public:
  // By default glibc raises its mmap threshold to the largest block freed, and then keeps freed runs and sort
  // arrays in each thread's arena. That added 200 MiB to an agent's peak: see journal/synthetic-costs.md.
  SystemRuntime() { mallopt(M_MMAP_THRESHOLD, 256 << 10); }

  std::unique_ptr<Thread> start_thread(std::function<void()> body) override {
    return std::make_unique<SystemThread>(std::move(body));
  }
  std::unique_ptr<Event> create_event() override { return std::make_unique<SystemEvent>(); }
  std::unique_ptr<Mutex> create_mutex() override { return std::make_unique<SystemMutex>(); }
  Duration get_monotonic_time() override {
    return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch());
  }
  Duration get_wall_time() override {
    return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
  }
  uint64_t generate_random() override {
    thread_local std::random_device device("/dev/urandom");
    return std::uniform_int_distribution<uint64_t>()(device);
  }
  uint64_t get_peak_memory_bytes() override {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return static_cast<uint64_t>(usage.ru_maxrss) << 10;
  }
  std::function<Duration()> make_cpu_clock() override {
    clockid_t clock_id = 0;
    pthread_getcpuclockid(pthread_self(), &clock_id);
    return [clock_id] {
      timespec time{};
      clock_gettime(clock_id, &time);
      return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
    };
  }
};

}  // namespace

Runtime& get_system_runtime() {
  static SystemRuntime runtime;
  return runtime;
}

}  // namespace nsrebuild::engine
