// Overlaps monitor commands and other calls that mostly wait.
#pragma once

#include <functional>
#include <vector>

#include "engine/runtime.h"

namespace nsrebuild::engine {

// Runs each action in a thread of its own. After all have ended, rethrows the exception of the first that
// threw.
void run_concurrently(engine::Runtime& runtime, const std::vector<std::function<void()>>& actions);

}  // namespace nsrebuild::engine
