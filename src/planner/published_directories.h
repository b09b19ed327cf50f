// The directories whose repaired dirfrags a replaced job has stored, while the journals are still the old
// ones.
#pragma once

#include <type_traits>

#include "base/dataset.h"

namespace nsrebuild::planner {

struct PublishedDirectory {
  // Sorted. The job has not seen the last journaled change of these names, and has left their dentries alone.
  std::vector<std::string> undecided_names;
  // GCC 14 rejects the comparison of an index with a plain constant 0.
  static constexpr std::integral_constant<size_t, 0> kRequiredFieldCount{};
  NSREBUILD_FIELDS(undecided_names)
};
// Key: evidence::get_inode_key(inode). A key may be repeated.
constexpr Dataset<PublishedDirectory> kPublishedDirectoriesDataset{"published_directories"};

}  // namespace nsrebuild::planner
