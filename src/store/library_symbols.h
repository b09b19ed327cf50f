// The dynamic linker binds a function at its first call, so a function that the loaded librados lacks would
// end the process in the middle of a job.
#pragma once

#include <string>
#include <vector>

namespace nsrebuild::store {

// Returns the symbol names of the librados functions that this program imports and no loaded library defines.
std::vector<std::string> list_missing_library_functions();

}  // namespace nsrebuild::store
