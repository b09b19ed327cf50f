// Applies the edits of one object to its prior contents.
#pragma once

#include <deque>
#include <vector>

#include "planner/dirfrag_reader.h"
#include "planner/records.h"

namespace nsrebuild::planner {

struct ObjectWork {
  EditTarget target;
  std::deque<Edit> edits;
};

// Adds to `reads` what build_object_change needs: the object's prior contents and the sources of its
// dentries.
void request_prior_contents(const ObjectWork& work, const evidence::Settings& settings, ReadBatch& reads);

// Returns the parts of the change, or none if the object stays as it is. `reader` serves the rare edits that
// need all of an object's keys. `last_snap_id` is 0 if there are no snapshots.
std::vector<plan::ObjectChange> build_object_change(ObjectWork work, const evidence::Settings& settings,
                                                    cephfs::SnapId last_snap_id, const ReadBatch& reads,
                                                    store::ObjectReader& reader);

}  // namespace nsrebuild::planner
