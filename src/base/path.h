// Paths within the filesystem, as raw bytes.
#pragma once

#include <string_view>

namespace nsrebuild {

// Whether `path` is the absolute path `root` or lies below it.
inline bool is_within_subtree(std::string_view path, std::string_view root) {
  if (root.ends_with('/')) root.remove_suffix(1);
  return path.starts_with(root) && (path.size() == root.size() || path[root.size()] == '/');
}

}  // namespace nsrebuild
