#include "store/ceph_arguments.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstdlib>
#include <vector>

namespace nsrebuild::store {

std::string find_ceph_argument(std::initializer_list<std::string_view> flags) {
  const char* const ceph_args = std::getenv("CEPH_ARGS");
  const std::vector<std::string> words =
      absl::StrSplit(ceph_args == nullptr ? "" : ceph_args, absl::ByAnyChar(" \t="), absl::SkipEmpty());
  const auto flag = std::find_first_of(words.begin(), words.end(), flags.begin(), flags.end());
  return words.end() - flag >= 2 ? *std::next(flag) : "";
}

std::string get_cluster_name() {
  const std::string name = find_ceph_argument({"--cluster"});
  return name.empty() ? "ceph" : name;
}

}  // namespace nsrebuild::store
