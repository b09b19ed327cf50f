// Applies the edits of one object to its prior contents.
#pragma once

#include <set>
#include <vector>

#include "engine/task.h"
#include "planner/records.h"
#include "planner/snapshots/stored_snapshot_dentries.h"
#include "tree/dirfrag_reader.h"

namespace nsrebuild::planner {

struct ObjectWork {
  EditTarget target;
  std::vector<Edit> edits;
};

store::ObjectId get_target_object(const EditTarget& target);

size_t count_edits_per_batch(const engine::TaskContext& context);

// The reads of a batch of objects.
struct PriorContents {
  tree::ReadBatch reads;  // The objects' edited keys, and the sources of their dentries.
  StoredSnapshotDentries snapshot_dentries;
};

// Adds to `prior` the requests for what build_object_change needs.
void request_prior_contents(const ObjectWork& work, const evidence::Settings& settings, PriorContents& prior);

// Returns the parts of the change, or none if the object stays as it is. `reader` serves the rare edits that
// remove all of an object's keys.
std::vector<plan::ObjectChange> build_object_change(const ObjectWork& work,
                                                    const evidence::Settings& settings, PriorContents& prior,
                                                    store::ObjectReader& reader);

// The omap keys that get a primary dentry from a journal or from another position.
std::set<std::string> list_imported_keys(const ObjectWork& work);

}  // namespace nsrebuild::planner
