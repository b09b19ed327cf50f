#include "restore/parallel_mds.h"

#include <spdlog/spdlog.h>

#include "base/text.h"
#include "engine/concurrency.h"

namespace nsrebuild::restore {

void ParallelMds::check_interruption() const {
  if (should_stop()) throw Error("interrupted; repeat the command to finish", ExitCode::kPaused);
}

void ParallelMds::for_each_index(size_t count, const std::function<void(size_t)>& action) const {
  if (count == 0) return;
  const auto require_space = [&] {
    if (client.is_pool_full(metadata_pool))
      throw Error("the metadata pool is full; free space or raise its quota, and repeat the command",
                  ExitCode::kPaused);
  };
  require_space();
  engine::for_each_index(engine::get_system_runtime(), thread_count, count, [&](size_t index) {
    check_interruption();
    action(index);
  });
  require_space();
}

bool try_mds_calls(std::string_view path, const std::function<void()>& calls) {
  try {
    calls();
    return true;
  } catch (const store::StoreError& error) {
    const int number = error.get_error_number();
    if (error.is_permission_error() || number == EROFS || number == ESHUTDOWN || number == ENOTCONN ||
        number == ETIMEDOUT)
      throw;
    spdlog::warn("{} is not restored: {}", escape_name(path), error.what());
    return false;
  }
}

}  // namespace nsrebuild::restore
