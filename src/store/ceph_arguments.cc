#include "store/ceph_arguments.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <vector>

namespace nsrebuild::store {

std::string find_ceph_argument(std::initializer_list<std::string_view> flags) {
  const char* const ceph_args = std::getenv("CEPH_ARGS");
  const std::vector<std::string> words =
      absl::StrSplit(ceph_args == nullptr ? "" : ceph_args, absl::ByAnyChar(" \t="), absl::SkipEmpty());
  const auto flag = std::find_first_of(words.begin(), words.end(), flags.begin(), flags.end());
  return words.end() - flag >= 2 ? *std::next(flag) : "";
}

std::string find_conf_path(const std::string& conf_option) {
  const std::string path = conf_option.empty() ? find_ceph_argument({"--conf", "-c"}) : conf_option;
  const char* const ceph_conf = std::getenv("CEPH_CONF");
  return path.empty() && ceph_conf != nullptr ? ceph_conf : path;
}

std::string get_cluster_name(const std::string& conf_option) {
  if (std::string name = find_ceph_argument({"--cluster"}); !name.empty()) return name;
  const std::vector<std::string> paths =
      absl::StrSplit(find_conf_path(conf_option), absl::ByAnyChar(",; \t"));
  for (const std::filesystem::path path : paths) {
    if (std::error_code error; exists(path, error)) return path.extension() == ".conf" ? path.stem() : "ceph";
  }
  return "ceph";
}

}  // namespace nsrebuild::store
