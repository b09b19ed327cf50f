#pragma once

#include <cstdint>
#include <filesystem>

namespace nsrebuild::device {

// The bytes that this process and its children can allocate without swapping and within the limits of their
// cgroup and its ancestors. 0 if that is unknown. `root` has the directories proc and sys.
uint64_t query_available_memory(const std::filesystem::path& root = "/");

}  // namespace nsrebuild::device
