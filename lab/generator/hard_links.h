// A file may have a second link: a remote dentry in the dirfrag of its generated primary dentry. A rename of
// the file leaves that link there.
#pragma once

#include <optional>
#include <string>

#include "lab/generator/namespace_tree.h"

namespace nsrebuild::lab {

// Returns how many of `file_count` files, from the ordinal `first_file` on, have a second link.
uint64_t count_hard_links(const NamespaceTree& tree, uint64_t first_file, uint64_t file_count);
// Returns the name of the second link of `node`, if it has one.
std::optional<std::string> find_hard_link_name(const NamespaceTree& tree, const Node& node);

}  // namespace nsrebuild::lab
