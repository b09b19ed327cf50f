#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "admin/preconditions.h"
#include "backup/archive.h"
#include "backup/backup_job.h"
#include "backup/selection.h"
#include "base/text.h"
#include "cli/commands.h"
#include "cli/progress.h"
#include "cli/units.h"
#include "job/backup_pool_name.h"
#include "recovery/recovery.h"

namespace nsrebuild::cli {
namespace {

using backup::BackupListing;
using Json = nlohmann::ordered_json;

// The segments are few and large.
constexpr uint32_t kBackupPgCount = 32;

struct BackupOptions {
  bool lists = false;
  uint64_t keep_count = 0;
  std::string export_path;
  std::string exported_id;
  std::string import_path;
};

Json make_manifest_json(const backup::Manifest& manifest) {
  return {{"id", manifest.get_id()},
          {"state", manifest.is_partial() ? "partial" : "complete"},
          {"inode_count", manifest.inode_count},
          {"bytes", manifest.count_bytes()},
          {"seconds", static_cast<double>(manifest.end_time_ns - manifest.start_time_ns) / 1e9},
          {"corrupt_dentry_count", manifest.corrupt_dentry_count},
          {"damaged_directory_count", manifest.damaged_directory_count}};
}

std::string format_size(const backup::Manifest& manifest) {
  return fmt::format("{} inodes in {}{}", manifest.inode_count, format_bytes(manifest.count_bytes()),
                     manifest.is_partial() ? ", partial" : "");
}

void list_backups(const CommonOptions& options, const job::Backend& backend) {
  constexpr std::array kStateNames = {"complete", "incomplete", "damaged", "newer-format"};
  backend.cluster.get_filesystem(options.selector.filesystem_name);
  const auto pool = backup::find_backup_pool(backend, options.selector.filesystem_name);
  Json rows = Json::array();
  std::string text;
  for (const BackupListing& listing : pool ? pool->list_backups() : std::vector<BackupListing>()) {
    const bool is_complete = listing.state == BackupListing::kComplete;
    rows.push_back(is_complete ? make_manifest_json(listing.manifest)
                               : Json{{"id", listing.id}, {"state", kStateNames.at(listing.state)}});
    text += fmt::format("{}  {}\n", listing.id,
                        is_complete ? format_size(listing.manifest) : kStateNames.at(listing.state));
  }
  if (options.is_json()) return print_json({{"backups", std::move(rows)}});
  fmt::print("{}", text.empty() ? "The filesystem has no backup.\n" : text);
}

backup::BackupPool create_backup_pool(const job::Backend& backend, const store::FilesystemInfo& filesystem) {
  const std::string name = job::get_backup_pool_name(filesystem.name);
  if (!backend.cluster.find_pool(name)) admin::require_usable_state_pool(backend, filesystem, name);
  const store::PoolId pool =
      backend.cluster
          .create_pool_like(name, backend.cluster.get_pool(filesystem.metadata_pool), kBackupPgCount)
          .id;
  return {backend.open_state_store(pool), pool};
}

// Those in the backup's state pool, and in the pool that holds the filesystem's latest job. Returns nullopt
// if the key cannot read the latter.
std::optional<std::vector<job::RecoveryJob>> list_jobs(const job::Backend& backend,
                                                       const job::JobCounter& counter) {
  std::vector<job::RecoveryJob> jobs = job::RecoveryJob::list_jobs(backend, counter);
  const store::FilesystemInfo filesystem = backend.cluster.get_filesystem(counter.get_filesystem_name());
  std::vector<job::JobCounter> others;
  if (const auto other = job::JobCounter::find(backend, {filesystem.name}); other && *other != counter)
    others.push_back(*other);
  if (const std::optional<job::JobSeries> series =
          job::StatePointer(backend, filesystem.metadata_pool).get_series();
      series && *series != counter.get_series() && job::find_state_pool(backend, filesystem, *series))
    others.emplace_back(backend, *series, filesystem.name);
  for (const job::JobCounter& other : others) {
    try {
      std::ranges::copy(job::RecoveryJob::list_jobs(backend, other), std::back_inserter(jobs));
    } catch (const store::StoreError& error) {
      if (!error.is_permission_error()) throw;
      spdlog::warn(
          "no backup is deleted, because this key cannot read the jobs in pool '{}'; run `nsrebuild cleanup` "
          "when they are done",
          backend.cluster.get_pool(other.get_series().state_pool).name);
      return std::nullopt;
    }
  }
  return jobs;
}

std::vector<std::string> delete_old_backups(const job::Backend& backend, const job::JobCounter& counter,
                                            const backup::Manifest& newest, uint64_t keep_count) {
  if (newest.is_partial() || backend.cluster.query_health_checks().contains("MDS_DAMAGE")) {
    spdlog::warn(
        "no backup is deleted, because the metadata is damaged and only an earlier backup may have it");
    return {};
  }
  const auto jobs = list_jobs(backend, counter);
  if (!jobs) return {};
  return backup::delete_old_backups(backup::open_backup_pool(backend, counter.get_filesystem_name()),
                                    keep_count, *jobs);
}

backup::Manifest create_backup(const CommonOptions& options, const BackupOptions& backup_options,
                               const job::Backend& backend, std::vector<std::string>& deleted_ids) {
  const store::FilesystemInfo filesystem =
      backup::require_active_filesystem(backend.cluster, options.selector.filesystem_name);
  const job::JobSelector selector{filesystem.name, options.selector.get_state_pool_name()};
  admin::require_usable_state_pool(backend, filesystem, selector.state_pool_name);
  const backup::BackupPool pool = create_backup_pool(backend, filesystem);
  recovery::create_state_pool(backend, filesystem, selector.state_pool_name);
  const job::JobCounter counter = job::JobCounter::find(backend, selector).value();
  ProgressPrinter printer(stderr);
  backup::Manifest manifest =
      backup::create_backup(backend, counter, pool, make_interruptible_worker(options),
                            [&](const engine::JobStatus& status) { printer.print_progress(status); });
  printer.clear_display();
  if (backup_options.keep_count > 0)
    deleted_ids = delete_old_backups(backend, counter, manifest, backup_options.keep_count);
  return manifest;
}

// The file at `path` may be the only copy of its backup. Returns why `manifest` must not replace it, if so.
std::optional<std::string> prepare_export(const job::Backend& backend, const job::JobSelector& selector,
                                          const backup::BackupPool& pool, const backup::Manifest& manifest,
                                          const std::string& path) {
  const std::optional<backup::Manifest> earlier = backup::read_exported_manifest(path);
  if (!earlier) return std::nullopt;
  const bool is_same_filesystem = earlier->filesystem.matches(manifest.filesystem);
  if (!is_same_filesystem && earlier->filesystem_name != manifest.filesystem_name)
    return fmt::format("it is of filesystem '{}'", escape_name(earlier->filesystem_name));
  const std::string id = earlier->get_id();
  if (id == manifest.get_id()) return std::nullopt;
  if (manifest.is_partial()) return "the new backup is partial";
  std::vector<BackupListing> listings = pool.list_backups();
  std::erase_if(listings, [&](const BackupListing& listing) { return listing.id == id; });
  listings.push_back({id, BackupListing::kComplete, *earlier});
  std::ranges::sort(listings, {}, &BackupListing::id);
  const auto counter =
      job::JobCounter::find(backend, {selector.filesystem_name, selector.get_state_pool_name()});
  const auto jobs = counter ? list_jobs(backend, *counter) : std::vector<job::RecoveryJob>();
  const bool is_required = jobs && backup::list_required_ids(listings, *jobs).contains(id);
  if ((is_required || !jobs) && pool.read_listing(id).state != BackupListing::kComplete)
    backup::import_backup(pool, earlier->filesystem, path);
  if (is_required || !is_same_filesystem) {
    spdlog::warn("a job may need backup {}, so its export stays as {}", id,
                 escape_name(backup::link_export(path, *earlier)));
  }
  return std::nullopt;
}

void run_backup(const CommonOptions& options, const BackupOptions& backup_options) {
  const Connection connection(options);
  const job::Backend backend = connection.get_backend();
  const std::string& filesystem_name = options.selector.filesystem_name;
  if (backup_options.lists) return list_backups(options, backend);
  backup::Manifest manifest;
  std::vector<std::string> deleted_ids;
  std::string text;
  std::vector<std::string> problems;
  if (!backup_options.import_path.empty()) {
    const store::FilesystemInfo filesystem = backend.cluster.get_filesystem(filesystem_name);
    const std::optional<job::RecoveryJob> job = job::RecoveryJob::find(backend, options.selector);
    manifest = backup::import_backup(
        create_backup_pool(backend, filesystem),
        job ? backup::read_identity(*job) : backup::read_identity(backend.store, filesystem),
        backup_options.import_path);
    text = fmt::format("Imported backup {}: {}.\n", manifest.get_id(), format_size(manifest));
  } else if (!backup_options.exported_id.empty()) {
    manifest = backup::open_backup_pool(backend, filesystem_name).read_manifest(backup_options.exported_id);
  } else {
    manifest = create_backup(options, backup_options, backend, deleted_ids);
    text = fmt::format("Stored backup {}: {}.\n", manifest.get_id(), format_size(manifest));
    if (manifest.is_partial()) {
      problems.push_back(
          fmt::format("the metadata is damaged: the backup lacks {} corrupt dentries, and entries of {} "
                      "directories with an absent or corrupt dirfrag",
                      manifest.corrupt_dentry_count, manifest.damaged_directory_count));
    }
  }
  for (const std::string& id : deleted_ids) text += fmt::format("Deleted backup {}.\n", id);
  if (!options.is_json()) fmt::print("{}", text);
  if (const std::string& path = backup_options.export_path; !path.empty()) {
    const backup::BackupPool pool = backup::open_backup_pool(backend, filesystem_name);
    if (const auto refusal = prepare_export(backend, options.selector, pool, manifest, path)) {
      problems.push_back(
          fmt::format("the export {} is not replaced, because {}", escape_name(path), *refusal));
    } else {
      backup::export_backup(pool, manifest, path);
      if (!options.is_json()) fmt::print("Exported backup {} to {}.\n", manifest.get_id(), escape_name(path));
    }
  }
  Json document = make_manifest_json(manifest);
  document["deleted_ids"] = deleted_ids;
  if (options.is_json()) print_json(document);
  if (!problems.empty()) throw Error(fmt::to_string(fmt::join(problems, "; ")), ExitCode::kInconsistent);
}

}  // namespace

void register_backup_command(CLI::App& app, CommonOptions& options) {
  const auto backup_options = std::make_shared<BackupOptions>();
  CLI::App& command =
      add_command(app, options, "backup", "Save the attributes and names of a filesystem in service");
  add_worker_options(command, options);
  CLI::Option* keep = command
                          .add_option("--keep", backup_options->keep_count,
                                      "Then delete all but this many backups, and those that a job needs")
                          ->check(CLI::PositiveNumber.description(""))
                          ->type_name("N");
  CLI::Option* export_option =
      command.add_option("--export", backup_options->export_path, "Also write the backup to this file")
          ->type_name("FILE");
  command
      .add_option("--backup", backup_options->exported_id, "Export this stored backup, and make no new one")
      ->type_name("ID")
      ->needs(export_option)
      ->excludes(keep);
  CLI::Option* import_option = command
                                   .add_option("--import", backup_options->import_path,
                                               "Store an exported backup, and make no new one")
                                   ->type_name("FILE")
                                   ->excludes(keep, export_option);
  command.add_flag("--list", backup_options->lists, "List the stored backups, and make no new one")
      ->excludes(keep, export_option, import_option);
  command.callback([&options, backup_options] { run_backup(options, *backup_options); });
}

}  // namespace nsrebuild::cli
