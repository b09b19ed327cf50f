#include "restore/parallel_mds.h"

#include <atomic>

#include "engine/concurrency.h"

namespace nsrebuild::restore {

void ParallelMds::check_interruption() const {
  if (should_stop()) throw Error("interrupted; repeat the command to finish", ExitCode::kPaused);
}

void ParallelMds::for_each_index(size_t count, const std::function<void(size_t)>& action) const {
  std::atomic<size_t> next_index = 0;
  const std::function<void()> run_actions = [&] {
    try {
      for (size_t index = next_index++; index < count; index = next_index++) {
        check_interruption();
        action(index);
      }
    } catch (...) {
      next_index = count;
      throw;
    }
  };
  engine::run_concurrently(engine::get_system_runtime(),
                           std::vector(std::min<size_t>(thread_count, count), run_actions));
}

}  // namespace nsrebuild::restore
