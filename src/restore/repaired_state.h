// What tells the repair's result from the changes that users have made since.
#pragma once

#include "plan/inode_context.h"

namespace nsrebuild::restore {

struct RepairedState {
  plan::AncestorModes ancestor_modes;
  int64_t job_start_time_ns = 0;  // Each change after the repair gives a later ctime. 0 if it is unknown.
};

}  // namespace nsrebuild::restore
