// Threads, waits, clocks and randomness. The engine uses no other source of them, so a simulation can run it
// deterministically. Never hold a std::mutex across a wait, a join or a store operation.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>

namespace nsrebuild::engine {

using Duration = std::chrono::microseconds;

// The destructor joins the thread.
class Thread {
 public:
  virtual ~Thread() = default;
};

// An auto-reset event for one waiting thread. A notification with no waiter satisfies the next wait.
class Event {
 public:
  virtual ~Event() = default;
  virtual void notify() = 0;
  virtual void wait_for(Duration timeout) = 0;
};

// A mutex that may be held across waits and store operations.
class Mutex {
 public:
  virtual ~Mutex() = default;
  virtual void lock() = 0;
  virtual void unlock() = 0;
};

class Runtime {
 public:
  virtual ~Runtime() = default;
  // `body` must not throw.
  virtual std::unique_ptr<Thread> start_thread(std::function<void()> body) = 0;
  virtual std::unique_ptr<Event> create_event() = 0;
  virtual std::unique_ptr<Mutex> create_mutex() = 0;
  // For timeouts. Values of different processes are not comparable.
  virtual Duration get_monotonic_time() = 0;
  // Time since the Unix epoch, for display and timestamps only.
  virtual Duration get_wall_time() = 0;
  virtual uint64_t generate_random() = 0;
  virtual uint64_t get_peak_memory_bytes() = 0;
  // Returns a function that gives any thread the CPU time of the calling one, while that lives.
  virtual std::function<Duration()> make_cpu_clock() = 0;
  // How many records each record stands for. Above 1 only in the simulation of hosts, whose smaller datasets
  // must have as many tasks, blocks and batches as the real ones. So sizes are divided by it, and estimates
  // of work multiplied. No result depends on it. See journal/host-simulation.md.
  virtual uint64_t get_data_scale() const { return 1; }

  void sleep_for(Duration duration) { create_event()->wait_for(duration); }
};

Runtime& get_system_runtime();

}  // namespace nsrebuild::engine
