#include "store/library_version.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <string>
#include <vector>

#include "base/error.h"
#include "store/library_symbols.h"

namespace nsrebuild::store {
namespace {

// The newest librados on which tests/e2e/test_portable_program.py runs the program that Debian 12 builds.
constexpr Release::value_type kNewestTestedMajorRelease = 18;
constexpr char kOverrideVariable[] = "NSREBUILD_ALLOW_UNTESTED_LIBRADOS";

}  // namespace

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
  if (release && *release < (release->front() == 16 ? Release{16, 2, 14} : Release{17, 2, 7})) {
    throw Error(fmt::format("librados {} on this host would replace the mtimes of objects; install 16.2.14, "
                            "17.2.7 or a later release",
                            version),
                ExitCode::kRefused);
  }
  const std::string_view label = version.empty() ? "of an unknown release" : version;
  if (const std::vector<std::string> names = list_missing_library_functions(); !names.empty()) {
    throw Error(
        fmt::format("librados {} on this host lacks functions that this build of nsrebuild calls: {}; use a "
                    "host or container with librados 16 to {}, or compile nsrebuild against this librados",
                    label, fmt::join(names, ", "), kNewestTestedMajorRelease),
        ExitCode::kRefused);
  }
  if (release && release->front() <= kNewestTestedMajorRelease) return;
  const char* const override_value = std::getenv(kOverrideVariable);
  if (override_value == nullptr || std::string_view(override_value) != "1") {
    throw Error(
        fmt::format("librados {} on this host is untested, and its C++ interface may differ from that of the "
                    "tested releases; use a host or container with librados 16 to {}, or set {}=1 to accept "
                    "the risk of a crash or a wrong repair",
                    label, kNewestTestedMajorRelease, kOverrideVariable),
        ExitCode::kRefused);
  }
  spdlog::warn("using the untested librados {}, because {} is 1", label, kOverrideVariable);
}

}  // namespace nsrebuild::store
