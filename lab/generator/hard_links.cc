#include "lab/generator/hard_links.h"

#include "lab/generator/metadata.h"

namespace nsrebuild::lab {

uint64_t count_hard_links(const NamespaceTree& tree, uint64_t first_file, uint64_t file_count) {
  const uint64_t percent = tree.get_parameters().hard_link_percent;
  return (first_file + file_count) * percent / 100 - first_file * percent / 100;
}

std::optional<std::string> find_hard_link_name(const NamespaceTree& tree, const Node& node) {
  if (!node.file || count_hard_links(tree, *node.file, 1) == 0) return std::nullopt;
  return make_sibling_name(tree, node, "link");
}

}  // namespace nsrebuild::lab
