// Recovery as a library. The whole of `nsrebuild recover --yes` is:
//
//   run_request(start_job(backend, selector, {}), {RequestKind::kRecover}, worker_options);
#pragma once

#include <functional>
#include <string>

#include "admin/preflight.h"
#include "job/recovery_job.h"

namespace nsrebuild::recovery {

struct JobOptions {
  bool prefer_dentries = false;
  bool infer_owners = false;
  scan::ScanOptions scan_options;
  bool restart = false;          // Abandon an unfinished job instead of resuming it.
  engine::WorkerOptions worker;  // For the tasks that abandon a job.
  bool ignores_space_estimate = false;
  std::function<void(const admin::Preflight&)>
      on_preflight;  // Called before a new job is created. May be empty.
};

// Returns the filesystem's unfinished job, or creates the state pool and a job. An unfinished job is replaced
// if it is stale. Earlier jobs keep their state. Throws Error(kRefused), with nothing changed, if the
// filesystem is unknown, the preflight fails, or the unfinished job has other options.
job::RecoveryJob start_job(const job::Backend& backend, const job::JobSelector& selector,
                           const JobOptions& options);
// Makes the checks of start_job, except those for space and a running MDS, and changes nothing.
admin::Preflight inspect_job_start(const job::Backend& backend, const job::JobSelector& selector,
                                   const store::FilesystemInfo& filesystem, const JobOptions& options);

// Does nothing if the pool exists. Call require_usable_state_pool first.
store::PoolId create_state_pool(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                                const std::string& state_pool_name);

enum class RequestKind : uint8_t {
  kPlan,            // Fence, scan, resolve, connect and plan.
  kPublishSubtree,  // kPlan, then publish Request::subtree_path and what it depends on.
  kRepair,          // kRecover, but the filesystem stays not joinable.
  kRecover,         // All seven phases.
  kUndo,
  kAbandon,      // See retire_abandoned_job.
  kCheck,        // Refuse if another program has changed an object of the filesystem.
  kFindClients,  // Find the former clients, and blocklist none.
};

struct Request {
  RequestKind kind = RequestKind::kRecover;
  std::string subtree_path;  // Absolute and normalized, in the repaired tree.
};

// Runs or resumes `request`, and returns a sentence that describes its outcome. See engine::Job::run_request.
std::string run_request(const job::RecoveryJob& job, const Request& request,
                        const engine::WorkerOptions& options,
                        const std::function<void(const engine::JobStatus&)>& on_progress = {});

// The task functions and the driver of `job`, for engine::Job::run_agent.
engine::Program make_program(const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
