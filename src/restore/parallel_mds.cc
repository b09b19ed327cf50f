#include "restore/parallel_mds.h"

#include "engine/concurrency.h"

namespace nsrebuild::restore {

void ParallelMds::check_interruption() const {
  if (should_stop()) throw Error("interrupted; repeat the command to finish", ExitCode::kPaused);
}

void ParallelMds::for_each_index(size_t count, const std::function<void(size_t)>& action) const {
  engine::for_each_index(engine::get_system_runtime(), thread_count, count, [&](size_t index) {
    check_interruption();
    action(index);
  });
}

}  // namespace nsrebuild::restore
