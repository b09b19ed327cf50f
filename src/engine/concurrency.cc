#include "engine/concurrency.h"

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

}  // namespace nsrebuild::engine
