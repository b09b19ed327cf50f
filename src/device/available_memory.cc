#include "device/available_memory.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <sstream>

namespace nsrebuild::device {
namespace {

using std::filesystem::path;

// Returns nothing if `file` is absent or has the word "max".
std::optional<uint64_t> read_number(const path& file) {
  uint64_t number = 0;
  return std::ifstream(file) >> number ? std::optional(number) : std::nullopt;
}

uint64_t read_host_memory(const path& file) {
  std::ifstream stream(file);
  for (std::string line; std::getline(stream, line);) {
    std::string name;
    uint64_t kibibytes = 0;
    if (std::istringstream(line) >> name >> kibibytes && name == "MemAvailable:") return kibibytes << 10;
  }
  return 0;
}

// In a container, `mount_point` may itself be the directory of `cgroup`.
uint64_t read_cgroup_memory(const path& mount_point, path cgroup, const char* limit_name,
                            const char* usage_name) {
  uint64_t available_bytes = UINT64_MAX;
  for (cgroup = cgroup.relative_path();; cgroup = cgroup.parent_path()) {
    if (const std::optional<uint64_t> limit = read_number(mount_point / cgroup / limit_name)) {
      const uint64_t usage = read_number(mount_point / cgroup / usage_name).value_or(0);
      available_bytes = std::min(available_bytes, *limit - std::min(usage, *limit));
    }
    if (cgroup.empty()) return available_bytes;
  }
}

}  // namespace

uint64_t query_available_memory(const path& root) {
  uint64_t bytes = read_host_memory(root / "proc/meminfo");
  const path cgroups = root / "sys/fs/cgroup";
  std::ifstream stream(root / "proc/self/cgroup");
  for (std::string line; std::getline(stream, line);) {
    // The hierarchy's id, its controllers and the cgroup. That of version 2 names no controller.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    if (fields[1].empty())
      bytes = std::min(bytes, read_cgroup_memory(cgroups, fields[2], "memory.max", "memory.current"));
    if (fields[1] == "memory") {
      bytes = std::min(bytes, read_cgroup_memory(cgroups / "memory", fields[2], "memory.limit_in_bytes",
                                                 "memory.usage_in_bytes"));
    }
  }
  return bytes;
}

}  // namespace nsrebuild::device
