// The stages of a backup. They read the journals first and the dirfrags afterwards: an MDS stores a change in
// its dirfrag before it trims the journal, so one of the two has each change from before the start.
#pragma once

#include "backup/format.h"
#include "engine/stage.h"
#include "evidence/settings.h"
#include "job/backend.h"

namespace nsrebuild::backup {

struct BackupParameters {
  evidence::Settings settings;  // Only the metadata pool and the ranks are set.
  store::PoolId backup_pool = -1;
  std::string id;
  NSREBUILD_FIELDS(settings, backup_pool, id)
};

void register_tasks(engine::TaskRegistry& registry, const job::Backend& backend);

// Stores the segments. Returns a manifest in which only they and the counts are set.
Manifest run_stages(engine::StageRunner& runner, store::Cluster& cluster, const BackupParameters& parameters);

}  // namespace nsrebuild::backup
