// The rule for a non-directory's layout.
#pragma once

#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/common_names.h"

namespace nsrebuild::rules {

struct LayoutChoice {
  cephfs::FileLayout layout;
  bool needs_all_stats = false;  // The object size is provisional until each object in `layout` has a `stat`.
  bool is_inferred = false;   // The striping is a guess: no record of it survives, or that may be outdated.
  bool follows_data = false;  // Only the objects give the pool and the RADOS namespace.
};

bool is_in_layout(const evidence::DataObject& object, const cephfs::FileLayout& layout);
bool can_hold_backtrace(const evidence::DataObject& object);
// Object 0 may exist only for its backtrace. Any other object was created by a write.
bool was_written(const evidence::DataObject& object);

// `summary` is null if the attributes are lost. evidence.data_objects must be sorted.
LayoutChoice choose_layout(const InodeEvidence& evidence, const InodeSummary* summary,
                           const Settings& settings);

}  // namespace nsrebuild::rules
