// A shortcut saves work, and never changes a result. The tests run with and without all of them.
#pragma once

#include <cstdlib>

namespace nsrebuild {

// False if the environment has NSREBUILD_DISABLE_SHORTCUTS. That switch is for tests: it only costs time, up
// to a shuffled record and several reads for each intact file. See journal/shortcuts.md.
inline bool are_shortcuts_enabled() {
  static const bool is_enabled = std::getenv("NSREBUILD_DISABLE_SHORTCUTS") == nullptr;
  return is_enabled;
}

}  // namespace nsrebuild
