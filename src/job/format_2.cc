#include "job/format_2.h"

namespace nsrebuild::job::format_2 {
namespace {

struct StoredParameters : JobParameters {
  static constexpr size_t kRequiredFieldCount = SIZE_MAX;
  NSREBUILD_FIELDS(format_version, filesystem_name, filesystem_id, last_failure_id, settings.metadata_pool,
                   settings.data_pools, settings.ranks, settings.pool_snap_sequence, settings.prefer_dentries,
                   settings.infer_owners, settings.pool_snapshots.may_have_clones,
                   settings.pool_snapshots.removed, settings.pool_snapshots.forgotten_removal_id,
                   settings.filesystem_name, settings.inactive_ranks, settings.detached_pools,
                   settings.incomplete_journal_ranks, scan_options.path)
};

struct StoredProject : plan::ProjectSummary {
  NSREBUILD_FIELDS(name, finding_counts, possible_symlink_count, missing_entry_count)
};

struct StoredSummary : plan::PlanSummary {
  static constexpr size_t kRequiredFieldCount = SIZE_MAX;
  std::vector<StoredProject> stored_projects;
  NSREBUILD_FIELDS(format_version, losses, object_change_count, planned_directory_count, file_count,
                   directory_count, finding_counts, stored_projects, journals, free_inodes, mount_inodes,
                   last_snap_id, released_snap_ids)
};

}  // namespace

JobParameters decode_parameters(std::string_view bytes) { return deserialize<StoredParameters>(bytes); }

std::string encode_parameters(const JobParameters& parameters) {
  return serialize(StoredParameters{parameters});
}

plan::PlanSummary decode_plan_summary(std::string_view bytes) {
  const auto stored = deserialize<StoredSummary>(bytes);
  plan::PlanSummary summary = stored;
  summary.projects.assign(stored.stored_projects.begin(), stored.stored_projects.end());
  return summary;
}

}  // namespace nsrebuild::job::format_2
