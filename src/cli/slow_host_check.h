// Looks for slow hosts while a job starts, and logs them.
#pragma once

#include <atomic>

#include "admin/preflight.h"

namespace nsrebuild::cli {

class SlowHostCheck {
 public:
  SlowHostCheck(const job::Backend& backend, admin::Preflight preflight);
  ~SlowHostCheck() { is_cancelled_ = true; }

 private:
  std::atomic<bool> is_cancelled_ = false;
  std::unique_ptr<engine::Thread> thread_;
};

}  // namespace nsrebuild::cli
