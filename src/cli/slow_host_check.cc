#include "cli/slow_host_check.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cli/preflight_text.h"

namespace nsrebuild::cli {

SlowHostCheck::SlowHostCheck(const job::Backend& backend, admin::Preflight preflight) {
  thread_ = backend.runtime.start_thread([this, backend, preflight = std::move(preflight)] {
    try {
      const std::vector<admin::SlowHost> hosts = admin::find_slow_hosts(
          preflight, admin::make_sample_timer(backend, [this] { return is_cancelled_.load(); }),
          backend.runtime);
      if (!hosts.empty() && !is_cancelled_) spdlog::warn("{}", fmt::join(describe_slow_hosts(hosts), "\n  "));
    } catch (const std::exception& error) {
      spdlog::debug("cannot compare the hosts: {}", error.what());
    }
  });
}

}  // namespace nsrebuild::cli
