// Finds the changes of a plan that the replay of the journals would not store. Replay stores only the dirty
// dentries of the ranks that are in and have kept their dirfrags. It merely caches a clean one, such as an
// ancestor of a change.
#pragma once

#include "engine/groups.h"
#include "planner/emitter.h"
#include "rules/location/name_state.h"

namespace nsrebuild::planner {

struct UnjournaledName {
  InodeNumber parent = 0;
  std::string name;
  NSREBUILD_FIELDS(parent, name)
};
// Key: the inode. A name of it that the plan may change, and that no journal changes in the same way.
constexpr Dataset<UnjournaledName> kUnjournaledNamesDataset{"unjournaled_names"};

void emit_unjournaled_names(const rules::NameState& state, const rules::DirectoryState& directory,
                            Emitter& emitter);

// Sets FindingGroup::has_unjournaled_change in `placement` if it changes one of the inode's `names`.
void mark_unjournaled_changes(engine::GroupReader<UnjournaledName>& names,
                              const rules::Resolution& resolution, rules::Placement& placement);

}  // namespace nsrebuild::planner
