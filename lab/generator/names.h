// Names like those of a genomics site. A name contains its ordinal, so it is unique within its directory.
#pragma once

#include <cstdint>
#include <string>

#include "lab/generator/namespace_tree.h"

namespace nsrebuild::lab {

// The root's children have depth 1.
std::string make_directory_name(const Directory& directory, size_t depth);

// `ordinal` counts the files of `parent`.
std::string make_file_name(const Directory& parent, uint64_t ordinal, uint64_t random);

}  // namespace nsrebuild::lab
