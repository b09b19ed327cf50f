#include "device/available_memory.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>

namespace nsrebuild::device {
namespace {

namespace fs = std::filesystem;

class AvailableMemoryTest : public testing::Test {
 protected:
  AvailableMemoryTest() {
    std::string pattern = testing::TempDir() + "available-memory-XXXXXX";
    root_ = mkdtemp(pattern.data());
    write_file("proc/meminfo", "MemTotal:  900 kB\nMemFree:  100 kB\nMemAvailable:  500 kB");
  }
  ~AvailableMemoryTest() override { fs::remove_all(root_); }

  void write_file(const fs::path& path, const std::string& text) const {
    fs::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << text << "\n";
  }

  fs::path root_;
};

TEST_F(AvailableMemoryTest, IsThatOfTheHostWithoutALimit) {
  write_file("proc/self/cgroup", "0::/system.slice/agent.service");
  write_file("sys/fs/cgroup/system.slice/agent.service/memory.max", "max");
  EXPECT_EQ(query_available_memory(root_), 512'000);
  EXPECT_EQ(query_available_memory(root_ / "absent"), 0);
}

TEST_F(AvailableMemoryTest, IsTheLeastRemainderOfTheCgroupAndItsAncestors) {
  write_file("proc/self/cgroup", "0::/system.slice/agent.service");
  write_file("sys/fs/cgroup/system.slice/agent.service/memory.max", "4000");
  EXPECT_EQ(query_available_memory(root_), 4000);
  write_file("sys/fs/cgroup/system.slice/memory.max", "9000");
  write_file("sys/fs/cgroup/system.slice/memory.current", "8000");
  EXPECT_EQ(query_available_memory(root_), 1000);
}

TEST_F(AvailableMemoryTest, ContainerOnCgroupVersion1HasItsLimitAtTheMountPoint) {
  write_file("proc/self/cgroup", "5:cpu,cpuacct:/pods/a\n4:memory:/pods/a\n0::/");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "3000");
  write_file("sys/fs/cgroup/memory/memory.usage_in_bytes", "1000");
  EXPECT_EQ(query_available_memory(root_), 2000);
}

}  // namespace
}  // namespace nsrebuild::device
