// Records which directories a publisher may have written. A directory is committed only after its writes, and
// an MDS serves it without a commit.
#pragma once

#include <vector>

#include "job/recovery_job.h"
#include "publish/selection.h"

namespace nsrebuild::publish {

// Without a `subtree`, it covers every directory. Call it before Control::has_started_publication is set, and
// before the first object of `subtree` is written. Idempotent.
void store_write_intent(const job::RecoveryJob& job, std::optional<Subtree> subtree);

// Returns the whole tree for a job that an earlier release has published.
std::vector<Subtree> read_write_intents(store::ObjectStore& store, const engine::JobLocation& location);

// `directory_path` is as in plan::PlannedDirectory.
bool has_write_intent(std::span<const Subtree> intents, std::string_view directory_path);

}  // namespace nsrebuild::publish
