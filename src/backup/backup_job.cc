#include "backup/backup_job.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <atomic>

#include "backup/selection.h"
#include "backup/stages.h"
#include "job/backup_pool_name.h"
#include "job/start_time.h"

namespace nsrebuild::backup {
namespace {

constexpr engine::Duration kStatePollInterval = std::chrono::seconds(2);

engine::JobLocation get_location(const job::JobCounter& counter) {
  return {counter.get_series().state_pool, fmt::format("fs{}.backup", counter.get_series().filesystem_id)};
}

std::optional<engine::Job> find_job(const job::Backend& backend, const job::JobCounter& counter) {
  return engine::Job::open_existing(counter.get_store(), get_location(counter), backend.runtime);
}

engine::Program make_program(const job::Backend& backend, const engine::Job& job) {
  engine::Program program;
  register_tasks(program.functions, backend);
  program.driver = [backend, parameters = deserialize<BackupParameters>(job.get_parameters())](
                       engine::Coordinator& coordinator, std::string_view /*request*/) {
    return serialize(run_stages(coordinator, backend.cluster, parameters));
  };
  return program;
}

}  // namespace

store::FilesystemInfo require_active_filesystem(store::Cluster& cluster, const std::string& name) {
  store::FilesystemInfo filesystem = cluster.get_filesystem(name);
  // Without a standby, the rank of a dead daemon stays up:active.
  const auto is_laggy = [](const auto& entry) { return entry.second.is_laggy; };
  if (filesystem.are_all_ranks_active() && std::ranges::none_of(filesystem.up_ranks, is_laggy))
    return filesystem;
  throw Error(
      fmt::format(
          "not every rank of filesystem '{}' is active and responsive, so its metadata may be damaged; no "
          "backup is stored or deleted",
          name),
      ExitCode::kRefused);
}

Manifest create_backup(const job::Backend& backend, const job::JobCounter& counter, const BackupPool& pool,
                       const engine::WorkerOptions& options,
                       const std::function<void(const engine::JobStatus&)>& on_progress) {
  const auto get_time_ns = [&] { return std::chrono::nanoseconds(backend.runtime.get_wall_time()).count(); };
  const store::FilesystemInfo filesystem =
      require_active_filesystem(backend.cluster, counter.get_filesystem_name());
  if (const std::optional<engine::Job> earlier = find_job(backend, counter)) earlier->delete_job();
  pool.delete_incomplete_backups();
  Manifest manifest{.filesystem_name = filesystem.name,
                    .filesystem = read_identity(backend.store, filesystem),
                    .start_time_ns = get_time_ns(),
                    .job_series = counter.get_series(),
                    .job_number = counter.read_number()};
  for (const BackupListing& listing : pool.list_backups()) manifest.order_after(listing.manifest);
  for (const job::RecoveryJob& recovery : job::RecoveryJob::list_jobs(backend, counter)) {
    if (const auto time_ns = job::read_start_time_ns(recovery)) manifest.job_start_times_ns.insert(*time_ns);
  }
  const uint64_t manifest_version = pool.begin_backup(manifest.get_id());
  const std::string parameters =
      serialize(BackupParameters{{.metadata_pool = filesystem.metadata_pool,
                                  .ranks = {filesystem.in_ranks.begin(), filesystem.in_ranks.end()}},
                                 pool.get_pool(),
                                 manifest.get_id()});
  const engine::Job job =
      engine::Job::create_or_join(counter.get_store(), get_location(counter), parameters, backend.runtime);
  if (job.get_parameters() != parameters) throw Error("another backup has just started", ExitCode::kRefused);
  bool has_notified = false;
  const auto report_progress = [&](const engine::JobStatus& status) {
    if (status.state == engine::RequestState::kRunning && !std::exchange(has_notified, true))
      counter.notify_agents();
    on_progress(status);
  };
  Manifest contents;
  try {
    contents = deserialize<Manifest>(
        job.run_request(make_program(backend, job), "backup", options, report_progress));
  } catch (const Error&) {
    // A later backup may have replaced the job.
    if (const auto current = find_job(backend, counter); current && current->get_parameters() == parameters)
      job.delete_job();
    throw;
  }
  job.delete_job();
  manifest.end_time_ns = get_time_ns();
  manifest.inode_count = contents.inode_count;
  manifest.corrupt_dentry_count = contents.corrupt_dentry_count;
  if (!manifest.filesystem.root_btime)  // The object of the root's inode is absent or corrupt.
    manifest.corrupt_dentry_count = std::max<uint64_t>(manifest.corrupt_dentry_count, 1);
  manifest.damaged_directory_count = contents.damaged_directory_count;
  manifest.segments = std::move(contents.segments);
  require_active_filesystem(backend.cluster, filesystem.name);
  if (counter.read_number() != manifest.job_number)
    throw Error("a recovery has started during the backup, which is not stored", ExitCode::kRefused);
  pool.commit_backup(manifest, manifest_version);
  return manifest;
}

void serve_backup(const job::Backend& backend, const job::JobCounter& counter,
                  const engine::WorkerOptions& options) {
  try {
    if (!backend.cluster.has_pool(job::get_backup_pool_name(counter.get_filesystem_name()))) return;
    const std::optional<engine::Job> job = find_job(backend, counter);
    if (!job || job->get_status().state != engine::RequestState::kRunning) return;
    // With a key that predates the backup pool, this agent would fail its tasks.
    backend.probe_write_access(
        {deserialize<BackupParameters>(job->get_parameters()).backup_pool, "", "manifest"});
    // The job of a killed command exists until the next backup.
    std::atomic<bool> has_ended = false;
    const auto wakeup = backend.runtime.create_event();
    const auto monitor = backend.runtime.start_thread([&] {
      try {
        do wakeup->wait_for(kStatePollInterval);
        while (!has_ended && job->get_status().state == engine::RequestState::kRunning);
      } catch (const std::exception& error) {
        spdlog::debug("cannot read the state of the backup: {}", error.what());
      }
      has_ended = true;
    });
    const absl::Cleanup stop_monitor = [&] {
      has_ended = true;
      wakeup->notify();
    };
    engine::WorkerOptions job_options = options;
    job_options.should_stop = [&] { return has_ended || options.should_stop(); };
    spdlog::info("serving a backup of filesystem '{}'", counter.get_filesystem_name());
    job->run_agent(make_program(backend, *job), job_options);
  } catch (const std::exception& error) {
    spdlog::debug("cannot serve a backup: {}", error.what());
  }
}

}  // namespace nsrebuild::backup
