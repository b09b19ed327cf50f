#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/confirmation.h"
#include "cli/effective_findings.h"
#include "cli/standard_output.h"
#include "recovery/inherited_evidence.h"
#include "restore/entry_planner.h"
#include "restore/field_values.h"
#include "restore/job_losses.h"
#include "restore/live_entry.h"
#include "restore/mtime_guard.h"
#include "restore/restoration.h"
#include "restore/result_output.h"

namespace nsrebuild::cli {
namespace {

struct RestoreOptions {
  std::string backup_id;
  restore::ListingOptions listing;
  std::string listing_time;
  bool infers = false;
  bool is_dry_run = false;
  bool is_confirmed = false;
  bool shows_log = false;
  uint32_t thread_count = 32;
  uint32_t mount_timeout_seconds = 60;
};

// An earlier source takes precedence, and is evidence for a later one.
std::vector<std::unique_ptr<restore::AttributeSource>> make_sources(
    RestoreOptions options, const restore::Incident& incident, std::span<restore::BackupEvidence> backups,
    restore::RepairedState repaired) {
  std::vector<std::unique_ptr<restore::AttributeSource>> sources;
  if (!options.listing_time.empty()) options.listing.time_ns = restore::parse_time(options.listing_time);
  if (!options.listing.path.empty())
    sources.push_back(restore::make_listing_source(options.listing, incident, backups));
  if (!backups.empty()) sources.push_back(restore::make_backup_source(backups));
  if (options.infers) sources.push_back(restore::make_inference_source(std::move(repaired)));
  return sources;
}

restore::ChangeLog open_change_log(const job::RecoveryJob& job) {
  const auto is_retired = [job] {
    return job.get_control_object().read_control().phase == job::Phase::kRetired;
  };
  const auto require_job = [job, is_retired, was_retired = is_retired()] {
    if ((was_retired || !is_retired()) && job.get_engine_job().get_value(job::kPlanValue)) return;
    throw Error(fmt::format("`cleanup` has deleted job {}, so no change can be logged", job.get_number()),
                ExitCode::kRefused);
  };
  return {job.get_store(), job.get_location().pool, job.get_location().rados_namespace, require_job};
}

void require_served_repair(const job::RecoveryJob& job, const std::string& filesystem_name) {
  const job::Phase phase = job.get_control_object().read_control().phase;
  if (phase != job::Phase::kActivating && phase != job::Phase::kFinished) {
    throw Error(
        fmt::format("job {} is in phase '{}', so no MDS serves its repair; run `nsrebuild recover` first",
                    job.get_number(), job::get_phase_name(phase)),
        ExitCode::kRefused);
  }
  if (!job.get_backend().cluster.get_filesystem(filesystem_name).are_all_ranks_active()) {
    throw Error(fmt::format("not every rank of filesystem '{}' is active; repeat the command when `ceph fs "
                            "status` shows that they are",
                            filesystem_name),
                ExitCode::kRefused);
  }
}

restore::Incident read_incident(const job::RecoveryJob& job) {
  std::vector<job::RecoveryJob> jobs{job};
  recovery::for_each_readable_predecessor(job, [&](const job::RecoveryJob& predecessor) {
    if (predecessor.read_plan_summary()) jobs.push_back(predecessor);
  });
  return restore::Incident({jobs.rbegin(), jobs.rend()});
}

restore::JobLosses read_losses(const CommittedPlan& plan) {
  using restore::JobLosses;
  const std::vector<audit::Finding> findings = JobLosses::list_relevant_findings();
  const report::AuditFilter filter{{findings.begin(), findings.end()}};
  const job::JobParameters& parameters = plan.job.get_parameters();
  const JobLosses::Origin origin = parameters.format_version == 1 && parameters.settings.infer_owners
                                       ? JobLosses::kOwnJobWithAppliedHints
                                       : JobLosses::kOwnJob;
  JobLosses losses;
  report::for_each_audit_record(*plan.datasets, filter,
                                [&](const rules::AuditRecord& record) { losses.add_record(record, origin); });
  for_each_inherited_record(
      plan, filter,
      [&](const rules::AuditRecord& record) { losses.add_record(record, JobLosses::kReplacedJob); },
      InheritedPaths::kRecordedInSameParent);
  losses.add_ancestors(*plan.datasets);
  recovery::for_each_readable_predecessor(plan.job, [&](const job::RecoveryJob& predecessor) {
    losses.add_ancestors(*predecessor.get_engine_job().open_datasets());
  });
  return losses;
}

restore::NameLosses read_name_losses(const CommittedPlan& plan) {
  const std::vector<audit::Finding> findings = restore::NameLosses::list_relevant_findings();
  restore::NameLosses losses;
  for_each_effective_record(plan, {{findings.begin(), findings.end()}},
                            [&](const rules::AuditRecord& record) { losses.add_record(record); });
  return losses;
}

bool has_lost_attributes(const job::RecoveryJob& job) {
  return job.read_plan_summary()
      .value_or(plan::PlanSummary{})
      .finding_counts.contains(audit::Finding::kAttributesLost);
}

// A job does not inherit the findings of one that has reopened the filesystem.
std::string describe_earlier_losses(const job::RecoveryJob& job) {
  std::string text;
  for (uint64_t number = 1; number < job.get_number(); ++number) {
    try {
      const auto earlier = job::RecoveryJob::find_by_number(job.get_backend(), job.get_counter(), number);
      if (earlier && earlier->get_control_object().read_control().has_ended_incident() &&
          (has_lost_attributes(*earlier) ||
           std::ranges::any_of(recovery::list_required_predecessors(*earlier), has_lost_attributes)))
        text += fmt::format(
            "That is for job {}. Job {} has lost attributes too: repeat the command with --job {}.\n",
            job.get_number(), number, number);
    } catch (const Error& error) {
      spdlog::warn("cannot read job {}: {}", number, error.what());
    }
  }
  return text;
}

// If no MDS accepts the key, the libcephfs of Ceph 18 retries forever, and no call cancels that.
std::unique_ptr<store::MdsClient> mount_filesystem(const CommonOptions& options,
                                                   const std::string& session_name,
                                                   std::chrono::seconds timeout) {
  engine::Runtime& runtime = engine::get_system_runtime();
  const auto completion = runtime.create_event();
  std::atomic<bool> has_returned = false;
  const auto watchdog = runtime.start_thread([&] {
    completion->wait_for(timeout);
    if (has_returned) return;
    fmt::print(
        stderr,
        "nsrebuild: no MDS has opened a session within {} s; the key needs the MDS capability 'allow rwp'\n",
        timeout.count());
    std::_Exit(static_cast<int>(ExitCode::kRefused));
  });
  const absl::Cleanup stop_watchdog = [&] {
    has_returned = true;
    completion->notify();
  };
  return std::make_unique<store::MdsClient>(options.connection, options.selector.filesystem_name,
                                            session_name, timeout);
}

void show_change_log(const restore::ChangeLog& log) {
  if (isatty(STDOUT_FILENO) != 0) return restore::print_log(log);
  log.export_records([&] {
    restore::print_log(log);
    sync_standard_output("the log of changes");
  });
}

void run_restore_attributes(const CommonOptions& options, const RestoreOptions& restore_options) {
  if (restore_options.shows_log) return show_change_log(open_change_log(CommittedPlan(options).job));
  if (restore_options.backup_id.empty() && restore_options.listing.path.empty() && !restore_options.infers)
    throw Error("name a source: --backup latest, --listing FILE, --infer or several", ExitCode::kUsage);
  const CommittedPlan plan(options);
  require_served_repair(plan.job, options.selector.filesystem_name);
  const restore::Incident incident = read_incident(plan.job);
  restore::JobLosses losses = read_losses(plan);
  restore::LostInodes inodes = losses.take_inodes();
  const auto name_losses = restore_options.backup_id.empty() ? restore::NameLosses{} : read_name_losses(plan);
  auto backups = restore_options.backup_id.empty() ? std::vector<restore::BackupEvidence>()
                                                   : restore::BackupEvidence::open_backups(
                                                         incident, restore_options.backup_id, name_losses);
  const auto sources = make_sources(restore_options, incident, backups,
                                    {losses.take_ancestor_modes(), incident.get_start_time_ns().value_or(0)});
  if (inodes.empty())
    spdlog::warn("job {} has reported no lost attributes; --job selects an earlier one",
                 plan.job.get_number());
  const restore::ChangeLog log = open_change_log(plan.job);
  const auto client =
      mount_filesystem(options, restore_options.is_dry_run ? "" : "nsrebuild-restore-attributes",
                       std::chrono::seconds(restore_options.mount_timeout_seconds));
  const restore::ParallelMds mds{*client, restore_options.thread_count,
                                 make_interruptible_worker(options).should_stop,
                                 plan.job.get_parameters().settings.metadata_pool};
  restore::inspect_inodes(inodes, log, mds);
  for (const auto& source : sources) {
    fmt::print(stderr, "Source: {}.\n", source->describe_origin());
    restore::plan_changes(inodes, *source, mds);
  }
  restore::LostEntries entries;
  if (!backups.empty()) entries = restore::plan_entries(backups, name_losses, inodes, log, mds);
  fmt::print(stderr, "{}{}", restore::format_plan(inodes),
             restore::format_entries(entries, /*lists_creations=*/false));
  if (!restore_options.is_dry_run) {
    const auto has_change = [](const auto& entry) { return entry.second.change.has_value(); };
    const auto is_pending = [](const restore::LostEntry& entry) {
      return entry.change && entry.change->outcome == restore::ChangeRecord::kPending;
    };
    if (!restore_options.is_confirmed &&
        (std::ranges::any_of(inodes, has_change) || std::ranges::any_of(entries, is_pending))) {
      confirm_action("Change them?");
      make_interruptible_worker(options);  // The question has removed the signal handlers.
    }
    restore::MtimeGuard mtime_guard(inodes, entries, mds);
    restore::apply_changes(inodes, log, mds);
    restore::apply_entries(entries, log, mds);
    mtime_guard.raise_mtimes(entries);
  }
  const std::string earlier_losses = describe_earlier_losses(plan.job);
  if (options.is_json() || restore_options.is_dry_run) fmt::print(stderr, "{}", earlier_losses);
  if (options.is_json()) return print_json(restore::make_result_json(inodes, entries));
  if (restore_options.is_dry_run) return restore::print_csv(inodes, entries);
  fmt::print("{}{}{}", restore::format_entries(entries, /*lists_creations=*/true),
             restore::format_result(inodes), earlier_losses);
}

}  // namespace

void register_restore_attributes_command(CLI::App& app, CommonOptions& options) {
  const auto restore_options = std::make_shared<RestoreOptions>();
  CLI::App& command = add_command(app, options, "restore-attributes",
                                  "Give lost owners, modes and names back through the running MDS");
  add_job_option(command, options);
  CLI::Option* backup = command
                            .add_option("--backup", restore_options->backup_id,
                                        "Use this backup, or with `latest` the newest from before the job")
                            ->type_name("ID");
  CLI::Option* listing = command
                             .add_option("--listing", restore_options->listing.path,
                                         "Use this CSV, TSV or output of getfacl -R from before the incident")
                             ->type_name("FILE");
  command
      .add_option("--listing-prefix", restore_options->listing.prefix,
                  "The mount point with which the listed paths start")
      ->type_name("PATH")
      ->needs(listing);
  command
      .add_option("--listing-time", restore_options->listing_time,
                  "When the listing was begun, as in 2026-01-31T14:30:00 (default: the file's mtime)")
      ->type_name("TIME")
      ->needs(listing);
  command
      .add_flag("--listing-without-acls", restore_options->listing.has_no_acls,
                "No listed file had an ACL, so apply the group bits of its modes")
      ->needs(listing);
  CLI::Option* infer =
      command.add_flag("--infer", restore_options->infers, "Use the owners and modes that survive nearby");
  command.add_flag("--dry-run", restore_options->is_dry_run,
                   "Change nothing, and print the changes as a CSV that --listing accepts");
  command.add_flag("-y,--yes", restore_options->is_confirmed, "Do not ask");
  command
      .add_flag("--show-log", restore_options->shows_log, "Print the log of earlier changes as JSON Lines")
      ->excludes(backup, listing, infer);
  command.add_option("--threads", restore_options->thread_count, "Concurrent MDS requests (default: 32)")
      ->check(CLI::Range(1, 1024));
  command
      .add_option("--mount-timeout", restore_options->mount_timeout_seconds,
                  "How long to wait for an MDS session (default: 60)")
      ->type_name("SECONDS")
      ->check(CLI::Range(1, 86400));
  command.callback([&options, restore_options] { run_restore_attributes(options, *restore_options); });
}

}  // namespace nsrebuild::cli
