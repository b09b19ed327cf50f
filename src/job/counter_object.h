// The object of a JobCounter.
#pragma once

#include <fmt/format.h>

#include "job/state_pointer.h"

namespace nsrebuild::job {

inline store::ObjectId get_counter_object(const JobSeries& series) {
  return {series.state_pool, "", fmt::format("fs{}", series.filesystem_id)};
}

}  // namespace nsrebuild::job
