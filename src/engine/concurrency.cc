#include "engine/concurrency.h"

#include <atomic>
#include <exception>

namespace nsrebuild::engine {

void run_concurrently(engine::Runtime& runtime, const std::vector<std::function<void()>>& actions) {
  std::vector<std::exception_ptr> errors(actions.size());
  std::vector<std::unique_ptr<engine::Thread>> threads;
  for (size_t index = 0; index < actions.size(); ++index) {
    threads.push_back(runtime.start_thread([&, index] {
      try {
        actions[index]();
      } catch (...) {
        errors[index] = std::current_exception();
      }
    }));
  }
  threads.clear();
  for (const std::exception_ptr& error : errors) {
    if (error) std::rethrow_exception(error);
  }
}

void for_each_index(engine::Runtime& runtime, size_t thread_count, size_t count,
                    const std::function<void(size_t)>& action) {
  std::atomic<size_t> next_index = 0;
  const std::function<void()> run_actions = [&] {
    try {
      for (size_t index = next_index++; index < count; index = next_index++) action(index);
    } catch (...) {
      next_index = count;
      throw;
    }
  };
  run_concurrently(runtime, std::vector(std::min(thread_count, count), run_actions));
}

}  // namespace nsrebuild::engine
