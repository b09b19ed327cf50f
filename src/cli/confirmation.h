// The question before a command changes the filesystem.
#pragma once

#include <string>

namespace nsrebuild::cli {

// Asks on stderr and reads stdin. Throws Error(kPaused) unless the answer is yes.
void confirm_action(const std::string& question);

}  // namespace nsrebuild::cli
