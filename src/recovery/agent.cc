#include "recovery/agent.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <cerrno>

#include "recovery/recovery.h"

namespace nsrebuild::recovery {
namespace {

constexpr std::chrono::milliseconds kPollInterval{500};
// While a job exists, a notification announces the next one, and polling only covers a lost notification.
constexpr std::chrono::seconds kWatchedPollInterval{5};

bool is_permanent(const store::StoreError& error) {
  return error.get_error_number() == EPERM || error.get_error_number() == EACCES ||
         error.get_error_number() == ESHUTDOWN;
}

// Returns when the job is deleted or replaced, or after options.should_stop.
void serve_job(const job::RecoveryJob& job, const job::JobCounter& counter, uint64_t newest_number,
               const engine::WorkerOptions& options) {
  engine::Runtime& runtime = job.get_backend().runtime;
  const auto wakeup = runtime.create_event();
  const auto watch = counter.watch_number([&] { wakeup->notify(); });
  std::atomic<bool> is_over = false;
  const auto poller = runtime.start_thread([&] {
    for (; !is_over; wakeup->wait_for(kWatchedPollInterval)) {
      try {
        if (counter.read_number() != newest_number) is_over = true;
      } catch (const Error& error) {
        spdlog::debug("cannot read the job counter: {}", error.what());
      }
    }
  });
  const std::shared_ptr<void> stop_poller(nullptr, [&](void* /*unused*/) {
    is_over = true;
    wakeup->notify();
  });

  spdlog::info("serving job {} of filesystem '{}'", job.get_number(), job.get_parameters().filesystem_name);
  engine::WorkerOptions job_options = options;
  job_options.should_stop = [&] { return is_over || options.should_stop(); };
  job.get_engine_job().run_agent(make_program(job), job_options);
}

// Returns whether a newer job has appeared.
bool serve_newest_job(const job::Backend& backend, const job::JobSelector& selector,
                      const engine::WorkerOptions& options) {
  const std::optional<job::JobCounter> counter = job::JobCounter::find(backend, selector);
  const uint64_t newest_number = counter ? counter->read_number() : 0;
  if (newest_number == 0) return false;
  const std::optional<job::RecoveryJob> job = job::RecoveryJob::find(backend, selector);
  if (!job) return false;
  serve_job(*job, *counter, newest_number, options);
  return counter->read_number() != newest_number;
}

}  // namespace

void serve_jobs(const job::Backend& backend, const job::JobSelector& selector,
                const engine::WorkerOptions& options) {
  backend.cluster.get_filesystem(selector.filesystem_name);
  spdlog::info("agent on host '{}' is ready for jobs of filesystem '{}'", options.host,
               selector.filesystem_name);
  while (!options.should_stop()) {
    try {
      if (serve_newest_job(backend, selector, options)) continue;
    } catch (const store::StoreError& error) {
      if (is_permanent(error)) throw;
      spdlog::warn("{}; retrying", error.what());
    }
    backend.runtime.sleep_for(kPollInterval);
  }
}

}  // namespace nsrebuild::recovery
