#include "store/library_version.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <dlfcn.h>
#include <fmt/format.h>

#include <string>
#include <vector>

#include "base/error.h"

namespace nsrebuild::store {

// rados_version returns only the version of the API, which is the same in all of these releases.
std::string_view get_library_version() {
  void* const function = dlsym(RTLD_DEFAULT, "_Z19ceph_version_to_strv");
  return function == nullptr ? "" : reinterpret_cast<const char* (*)()>(function)();
}

std::optional<Release> parse_release(std::string_view version) {
  const std::vector<std::string> words = absl::StrSplit(std::string(version), absl::ByAnyChar(".-"));
  Release release{};
  for (size_t index = 0; index < release.size(); ++index) {
    if (index == words.size() || !absl::SimpleAtoi(words[index], &release[index])) return std::nullopt;
  }
  return release;
}

void require_supported_library(std::string_view version) {
  const std::optional<Release> release = parse_release(version);
  if (!release || *release >= (release->front() == 16 ? Release{16, 2, 14} : Release{17, 2, 7})) return;
  throw Error(fmt::format("librados {} on this host would replace the mtimes of objects; install 16.2.14, "
                          "17.2.7 or a later release",
                          version),
              ExitCode::kRefused);
}

}  // namespace nsrebuild::store
