#include "job/earlier_formats.h"

namespace nsrebuild::job {
namespace {

struct Format1Parameters : JobParameters {
  NSREBUILD_FIELDS(format_version, filesystem_name, filesystem_id, last_failure_id, settings.metadata_pool,
                   settings.data_pools, settings.ranks, settings.pool_snap_sequence, settings.prefer_dentries,
                   settings.infer_owners, scan_options.path)
};

struct Format2Parameters : JobParameters {
  NSREBUILD_FIELDS(format_version, filesystem_name, filesystem_id, last_failure_id, settings.metadata_pool,
                   settings.data_pools, settings.ranks, settings.pool_snap_sequence, settings.prefer_dentries,
                   settings.infer_owners, settings.pool_snapshots.may_have_clones,
                   settings.pool_snapshots.removed, settings.pool_snapshots.forgotten_removal_id,
                   settings.filesystem_name, settings.inactive_ranks, settings.detached_pools,
                   settings.incomplete_journal_ranks, scan_options.path)
};

struct Format1Project : plan::ProjectSummary {
  NSREBUILD_FIELDS(name, finding_counts, possible_symlink_count)
};

struct Format1Summary : plan::PlanSummary {
  std::vector<Format1Project> stored_projects;
  NSREBUILD_FIELDS(format_version, object_change_count, planned_directory_count, file_count, directory_count,
                   finding_counts, stored_projects, journals, free_inodes, mount_inodes, last_snap_id)
};

struct Format2Summary : plan::PlanSummary {
  NSREBUILD_FIELDS(format_version, losses, object_change_count, planned_directory_count, file_count,
                   directory_count, finding_counts, projects, journals, free_inodes, mount_inodes,
                   last_snap_id, released_snap_ids)
};

}  // namespace

JobParameters decode_earlier_parameters(uint64_t version, std::string_view bytes) {
  JobParameters parameters;
  if (version == 1) {
    parameters = deserialize<Format1Parameters>(bytes);
  } else {
    parameters = deserialize<Format2Parameters>(bytes);
  }
  parameters.settings.has_inode_ordered_objects = true;
  return parameters;
}

plan::PlanSummary decode_earlier_plan_summary(uint64_t version, std::string_view bytes) {
  if (version == 2) return deserialize<Format2Summary>(bytes);
  const auto stored = deserialize<Format1Summary>(bytes);
  plan::PlanSummary summary = stored;
  summary.projects.assign(stored.stored_projects.begin(), stored.stored_projects.end());
  return summary;
}

}  // namespace nsrebuild::job
