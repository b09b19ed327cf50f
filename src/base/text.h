// Conversion of file names, which are arbitrary bytes, to text.
#pragma once

#include <string>
#include <string_view>

namespace nsrebuild {

// Returns valid UTF-8 with no control characters. Backslashes are doubled, and every byte that is invalid
// UTF-8 or part of a control character becomes \xNN.
std::string escape_name(std::string_view name);

}  // namespace nsrebuild
